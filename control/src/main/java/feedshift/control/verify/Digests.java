package feedshift.control.verify;

import feedshift.core.api.ControlApi.CopyReport;
import feedshift.core.api.StoreApi;
import java.util.Arrays;
import java.util.Collection;

/**
 * Compares the digests of one shard's copies. A node of a release before 0.13.0 gives no shard
 * sums, and agrees with any, so no upgrade can cause a mismatch.
 */
final class Digests {
  private Digests() {}

  static boolean agree(CopyReport one, CopyReport other) {
    return Arrays.equals(one.digest(), other.digest()) && agreeInShardSums(one, other);
  }

  static boolean agreeInShardSums(Collection<CopyReport> reports) {
    return reports.stream()
        .allMatch(one -> reports.stream().allMatch(other -> agreeInShardSums(one, other)));
  }

  private static boolean agreeInShardSums(CopyReport one, CopyReport other) {
    return one.shardSums() == null
        || other.shardSums() == null
        || Arrays.equals(one.shardSums(), other.shardSums());
  }

  /** The first {@link StoreApi.BucketQuery#bucket} of two reports that do not agree. */
  static int firstDifference(CopyReport one, CopyReport other) {
    int bucket = Arrays.mismatch(one.digest(), other.digest());
    return bucket >= 0 ? bucket : ~Arrays.mismatch(one.shardSums(), other.shardSums());
  }
}
