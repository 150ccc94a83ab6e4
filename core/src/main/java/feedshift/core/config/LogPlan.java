package feedshift.core.config;

import static feedshift.core.config.ClusterRules.inRange;
import static feedshift.core.config.ClusterRules.require;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where one data center's log replicas should be, once log nodes have been added or drained there,
 * or if its zones need it. {@link LogSeats} says where they are.
 *
 * @param founders how many log nodes the data center began with, which gives the first placement
 * @param drained log nodes that should hold no replica, by name
 * @param partitions each partition's three nodes by name, the preferred leader first
 * @param firstSeats the same as the data center began, or null if its founders formed a ring. Raft
 *     knows the seats by these nodes, so it never changes
 */
public record LogPlan(
    Dc dc,
    int founders,
    List<String> drained,
    List<List<String>> partitions,
    @Nullable List<List<String>> firstSeats) {
  /** A plan for founders that formed a ring. */
  public LogPlan(Dc dc, int founders, List<String> drained, List<List<String>> partitions) {
    this(dc, founders, drained, partitions, null);
  }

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
    List<String> all =
        IntStream.of(LogSeats.logNodes(config, dc))
            .mapToObj(node -> config.nodes().get(node).name())
            .toList();
    Set<String> usable = new HashSet<>(all);
    inRange(prefix + "founders", founders, Layout.RAFT_REPLICAS, usable.size());
    for (String name : drained) {
      require(usable.remove(name), prefix + name + " is drained twice, or is not a log node there");
    }
    checkSeats(config, prefix, partitions, usable, "log nodes that are not drained");
    if (firstSeats != null) {
      Set<String> first = new HashSet<>(all.subList(0, founders));
      checkSeats(config, prefix + "first_seats: ", firstSeats, first, "founders");
    }
  }

  private static void checkSeats(
      ClusterConfig config,
      String prefix,
      List<List<String>> seats,
      Set<String> usable,
      String what) {
    require(
        seats.size() == config.partitions(),
        prefix + "it must list all " + config.partitions() + " partitions");
    for (List<String> nodes : seats) {
      require(
          nodes != null
              && usable.containsAll(nodes)
              && nodes.size() == Layout.RAFT_REPLICAS
              && Set.copyOf(nodes).size() == nodes.size(),
          prefix + "each partition needs three " + what + ", unlike " + nodes);
    }
  }

  static @Nullable List<List<String>> firstSeatsOf(ClusterConfig config, Dc dc) {
    LogPlan plan = config.logPlanOf(dc);
    return plan == null ? null : plan.firstSeats;
  }

  static void checkChange(ClusterConfig before, ClusterConfig after) {
    for (Dc dc : before.dcs()) {
      require(
          LogSeats.founderCount(before, dc) == LogSeats.founderCount(after, dc),
          "the log's founders cannot change: add log nodes with feedshift nodes add");
      require(
          Objects.equals(firstSeatsOf(before, dc), firstSeatsOf(after, dc)),
          "the log's first_seats cannot change");
    }
  }
}
