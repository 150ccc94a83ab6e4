package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.FeedKind;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A copy's state at one cut.
 *
 * @param changedFeeds what changed since the version before, as in {@link ShardAdvance.Result}
 */
record Version(
    Cut cut, long storeVersion, SnapshotPool snapshots, long[] @Nullable [] changedFeeds) {
  static final long[][] NOTHING_CHANGED = new long[FeedKind.values().length][0];
  static final long[] @Nullable [] ANYTHING_CHANGED = new long[FeedKind.values().length][];

  boolean mayHaveChanged(FeedKind kind, long subject) {
    long[] subjects = changedFeeds[kind.ordinal()];
    return subjects == null || Arrays.binarySearch(subjects, subject) >= 0;
  }
}
