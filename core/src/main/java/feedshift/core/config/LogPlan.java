package feedshift.core.config;

import static feedshift.core.config.ClusterRules.inRange;
import static feedshift.core.config.ClusterRules.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Where one data center's log replicas should be, once log nodes have been added or drained there.
 * {@link LogSeats} says where they are.
 *
 * @param founders how many log nodes the data center began with, which gives the first placement
 * @param drained log nodes that should hold no replica, by name
 * @param partitions each partition's three nodes by name, the preferred leader first
 */
public record LogPlan(Dc dc, int founders, List<String> drained, List<List<String>> partitions) {
  static void check(ClusterConfig config) {
    Set<Dc> seen = new HashSet<>();
    for (LogPlan plan : config.logPlans()) {
      require(
          plan != null && plan.dc != null && plan.drained != null && plan.partitions != null,
          "each of log_plans needs dc, founders, drained and partitions");
      require(seen.add(plan.dc), "log_plans has the " + plan.dc + " twice");
      plan.checkAgainst(config);
    }
  }

  private void checkAgainst(ClusterConfig config) {
    String prefix = "log_plans of the " + dc + ": ";
    Set<String> usable = new HashSet<>();
    IntStream.of(LogSeats.logNodes(config, dc))
        .forEach(node -> usable.add(config.nodes().get(node).name()));
    inRange(prefix + "founders", founders, Layout.RAFT_REPLICAS, usable.size());
    for (String name : drained) {
      require(usable.remove(name), prefix + name + " is drained twice, or is not a log node there");
    }
    require(
        partitions.size() == config.partitions(),
        prefix + "it must list all " + config.partitions() + " partitions");
    for (List<String> nodes : partitions) {
      require(
          nodes != null
              && usable.containsAll(nodes)
              && nodes.size() == Layout.RAFT_REPLICAS
              && Set.copyOf(nodes).size() == nodes.size(),
          prefix + "each partition needs three log nodes that are not drained, unlike " + nodes);
    }
  }

  static void checkChange(ClusterConfig before, ClusterConfig after) {
    for (Dc dc : before.dcs()) {
      require(
          LogSeats.founderCount(before, dc) == LogSeats.founderCount(after, dc),
          "the log's founders cannot change: add log nodes with feedshift nodes add");
    }
  }
}
