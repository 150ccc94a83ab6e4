package feedshift.store.space;

import feedshift.core.config.Sharding;
import feedshift.store.copies.ShardReplica;
import java.util.List;
import java.util.function.Predicate;

/**
 * The room that the list copies of moved shards need. Those that serve are rebuilt first, and their
 * entries must leave it free.
 *
 * @param bytes what they will take, beyond the sizes that their views are known to have
 * @param sharers how many have feeds that are yet to be built
 */
record WayBack(long bytes, long sharers) {
  static final WayBack NONE = new WayBack(0, 0);

  static WayBack of(
      List<ShardReplica> main,
      List<ShardReplica> views,
      Predicate<ShardReplica> serves,
      Sharding sharding) {
    long bytes = 0;
    long sharers = 0;
    for (ShardReplica copy : main.stream().filter(serves.negate()).toList()) {
      if (!copy.isLive && sharding.holdsFeeds(copy.shard)) {
        bytes += knownBytes(copy);
        sharers++;
      } else {
        bytes += expectedBytes(copy, main, serves, sharding);
      }
    }
    for (ShardReplica view : views.stream().filter(serves.negate()).toList()) {
      bytes += expectedBytes(view, views, serves, sharding) - knownBytes(view);
    }
    return new WayBack(bytes, sharers);
  }

  /** What a copy takes, or took before a restart. */
  static long knownBytes(ShardReplica copy) {
    return Math.max(copy.bytes(), copy.formerBytes);
  }

  /** An empty disk has no former sizes, so the serving copies of the same kind stand in. */
  private static long expectedBytes(
      ShardReplica copy,
      List<ShardReplica> peers,
      Predicate<ShardReplica> serves,
      Sharding sharding) {
    if (copy.isLive || copy.formerBytes > 0) {
      return knownBytes(copy);
    }
    double usual =
        peers.stream()
            .filter(serves)
            .filter(peer -> sharding.kindOf(peer.shard) == sharding.kindOf(copy.shard))
            .mapToLong(WayBack::knownBytes)
            .average()
            .orElse(0);
    return Math.max(copy.bytes(), (long) usual);
  }
}
