package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.core.api.StoreApi;
import feedshift.core.api.StoreApi.BucketQuery;
import feedshift.core.api.StoreApi.BucketRows;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Asks two store nodes for the rows behind a digest's number, and names those that differ. */
public final class BucketInspector implements Verifier.Inspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int KEYS_NAMED = 8;

  private static final class Inquiry {
    final long cut;
    @Nullable BucketRows first;
    @Nullable String finding;

    Inquiry(long cut) {
      this.cut = cut;
    }
  }

  private final Loop loop;
  private final Map<Integer, Inquiry> byShard = new HashMap<>();

  public BucketInspector(Loop loop) {
    this.loop = loop;
  }

  @Override
  public @Nullable String describe(BucketQuery bucket, int node, int otherNode) {
    if (node == StoreNodeTracker.SOURCE || otherNode == StoreNodeTracker.SOURCE) {
      return bucket.bucket() < 0
          ? "the filter of blocks, or the count of takedowns"
          : "bucket %d, in the sum of all shards".formatted(bucket.bucket());
    }
    Inquiry inquiry = byShard.get(bucket.shard());
    if (inquiry == null || inquiry.cut != bucket.cut()) {
      inquiry = new Inquiry(bucket.cut());
      byShard.put(bucket.shard(), inquiry);
      ask(node, bucket, inquiry);
      ask(otherNode, bucket, inquiry);
    }
    return inquiry.finding;
  }

  private void ask(int node, BucketQuery bucket, Inquiry inquiry) {
    loop.call(
        node,
        StoreApi.BUCKET,
        bucket,
        TIMEOUT,
        rows -> {
          if (inquiry.first == null) {
            inquiry.first = rows;
          } else {
            inquiry.finding = difference(inquiry.first, rows);
          }
        },
        refusal ->
            inquiry.finding =
                "bucket %d, whose rows could not be read (%s)"
                    .formatted(bucket.bucket(), refusal.reason()));
  }

  private static String difference(BucketRows one, BucketRows other) {
    TreeMap<Long, Long> unmatched = new TreeMap<>();
    for (BucketRows rows : List.of(one, other)) {
      for (int i = 0; i < rows.keys().length; i++) {
        if (!unmatched.remove(rows.keys()[i], rows.hashes()[i])) {
          unmatched.put(rows.keys()[i], rows.hashes()[i]);
        }
      }
    }
    List<String> keys = unmatched.keySet().stream().limit(KEYS_NAMED).map(String::valueOf).toList();
    String more =
        unmatched.size() > keys.size() ? " and " + (unmatched.size() - keys.size()) + " more" : "";
    // Gateways know the keys by these words, and hide them from watch tokens.
    return "table " + one.table() + ", keys " + String.join(", ", keys) + more;
  }
}
