/** The gateway role: the HTTP API. */
package feedshift.gateway;
