/** Follows, the three kinds of feed, and the fan-out that joins posts with their readers. */
package feedshift.views.feeds;
