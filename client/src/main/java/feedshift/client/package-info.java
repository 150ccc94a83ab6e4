/** A client for apps. Start at {@link feedshift.client.Feedshift}. */
package feedshift.client;
