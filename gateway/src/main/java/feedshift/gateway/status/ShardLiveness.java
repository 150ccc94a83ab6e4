package feedshift.gateway.status;

import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Remembers when each shard last had a live copy in its serving store. One status cannot tell that
 * a shard is lost: a new leader of control has heard from no store yet, and a copy that trails by
 * half a second is not live. Reads only wait a little in both cases.
 */
final class ShardLiveness {
  private static final long LOST_NANOS = Duration.ofSeconds(3).toNanos();

  private final Layout layout;
  private long[] liveAt;

  ShardLiveness(Layout layout, long now) {
    this.layout = layout;
    liveAt = new long[] {now - LOST_NANOS};
  }

  void take(List<ShardStatus> shards, long now) {
    if (shards.size() != liveAt.length) {
      // Another store's shards hold the same data, so they begin where the worst old one stood.
      long longest = Arrays.stream(liveAt).map(at -> now - at).max().orElse(LOST_NANOS);
      liveAt = new long[shards.size()];
      Arrays.fill(liveAt, now - longest);
    }
    Arrays.setAll(liveAt, shard -> hasLiveCopy(shards.get(shard)) ? now : liveAt[shard]);
  }

  /** A shard that has had no live copy for seconds, or none since this node started. Or -1. */
  int firstLost(long now) {
    return IntStream.range(0, liveAt.length)
        .filter(shard -> now - liveAt[shard] >= LOST_NANOS)
        .findFirst()
        .orElse(-1);
  }

  /** A shard that has no live copy just now, or -1. */
  int firstUnserved(List<ShardStatus> shards) {
    return IntStream.range(0, shards.size())
        .filter(shard -> !hasLiveCopy(shards.get(shard)))
        .findFirst()
        .orElse(-1);
  }

  boolean hasLiveCopy(ShardStatus shard) {
    Role serving = Role.servingIn(shard.epoch());
    return Arrays.stream(shard.live())
        .anyMatch(node -> layout.knows(node) && layout.node(node).roles().contains(serving));
  }
}
