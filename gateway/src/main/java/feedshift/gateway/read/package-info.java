/** Parts of the gateway's read path. {@link ReadTimes} tells where a slow read's time went. */
package feedshift.gateway.read;
