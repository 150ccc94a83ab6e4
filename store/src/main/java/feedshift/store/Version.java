package feedshift.store;

import feedshift.core.Cut;
import feedshift.views.feeds.ChangedFeeds;

/**
 * A copy's state at one cut.
 *
 * @param changedFeeds what changed since the version before
 */
record Version(Cut cut, long storeVersion, SnapshotPool snapshots, ChangedFeeds changedFeeds) {}
