/**
 * The two ways to follow changes. {@code StreamEndpoint} gives the saved events in pages, each read
 * by a {@code StreamRead}. {@code CounterWatchers} keeps answers open, and sends each {@code
 * Watcher} its counters when they change.
 */
package feedshift.gateway.stream;
