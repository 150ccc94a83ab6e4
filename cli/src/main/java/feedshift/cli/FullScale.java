package feedshift.cli;

import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.Sharding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one data center needs for two billion feed entries, 300,000 events and 10,000 pages a
 * second. The planner keeps these proportions at any size.
 */
final class FullScale {
  private static final double ENTRIES = 2e9;

  private static final double FEEDS_GIB = 47;
  private static final double CONTENT_GIB = 13;
  static final double CONTENT_SHARE = CONTENT_GIB / (FEEDS_GIB + CONTENT_GIB);

  /** A backfill's scratch files lie beside the copy. */
  private static final double PEAK_DISK_PER_DATA = 1.6;

  /** The heap is four fifths of the machine, and works well until it is three quarters full. */
  private static final double LIST_MEMORY_PER_DATA = 1 / 0.8 / 0.75;

  private static final double LOG_DISK_GIB = 200;
  private static final int ROW_COPIES = 3;

  private FullScale() {}

  /**
   * The part of a role's load that a machine can carry, by the resource that it is shortest of.
   *
   * @param hasHubs whether the machines are so many that messages, not events, take their time
   */
  static double partOf(Role role, Machine machine, boolean hasHubs) {
    double copy = FEEDS_GIB + CONTENT_GIB;
    double room =
        switch (role) {
          case LIST -> room(role, machine) / copy;
          case ROW -> room(role, machine) / (ROW_COPIES * copy);
          case LOG -> machine.diskGb() / LOG_DISK_GIB;
          case GATEWAY, CONTROL, HUB -> Double.MAX_VALUE;
        };
    return Math.min(room, machine.cores() / cores(role, hasHubs));
  }

  /** How many feed entries, with the usual rest of the data, fill the first node of a store. */
  static double entriesThatFit(Layout layout, List<Machine> machines, Role store) {
    Map<String, Double> held = new HashMap<>();
    for (Dc dc : Dc.values()) {
      for (int shard = 0; shard < layout.shards(); shard++) {
        for (int node :
            store == Role.LIST ? layout.listNodes(dc, shard) : layout.rowNodes(dc, shard)) {
          held.merge(layout.nameOf(node), size(layout.sharding(), shard), Double::sum);
        }
      }
    }
    return machines.stream()
        .mapToDouble(
            machine -> ENTRIES * room(store, machine) / held.getOrDefault(machine.name(), 0.0))
        .min()
        .orElseThrow();
  }

  private static double cores(Role role, boolean hasHubs) {
    return switch (role) {
      case GATEWAY -> hasHubs ? 112 : 24;
      case LOG -> hasHubs ? 72 : 33;
      case LIST -> hasHubs ? 88 : 32;
      case ROW -> hasHubs ? 187 : 36;
      case HUB -> 38;
      case CONTROL -> 3;
    };
  }

  /** How many GiB of shards a store node has room for. */
  private static double room(Role store, Machine machine) {
    return store == Role.LIST
        ? machine.memoryMb() / 1024.0 / LIST_MEMORY_PER_DATA
        : machine.diskGb() / PEAK_DISK_PER_DATA;
  }

  /** How many GiB one copy of a shard takes, in either store. */
  private static double size(Sharding sharding, int shard) {
    int withContent = sharding.isSplit() ? sharding.contentShards() : sharding.count();
    return (sharding.holdsFeeds(shard) ? FEEDS_GIB / sharding.feedShards() : 0)
        + (sharding.holdsContent(shard) ? CONTENT_GIB / withContent : 0);
  }
}
