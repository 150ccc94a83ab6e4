package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogPlan;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Spreads a data center's log seats evenly over its log nodes, and moves as few as that takes. */
public final class LogPlanner {
  private final List<String> active;
  private final List<List<String>> partitions;

  private LogPlanner(List<String> active, List<List<String>> before) {
    this.active = active;
    partitions = before.stream().<List<String>>map(ArrayList::new).toList();
  }

  /** The file with one more log node, and with a plan that gives it its share. */
  public static ClusterConfig add(ClusterConfig config, Node node) {
    LogPlan plan = planOf(config, node.dc());
    return replan(NodeChanges.withLast(config, node), plan, plan.drained());
  }

  public static ClusterConfig setDrained(
      ClusterConfig config, Dc dc, List<String> names, boolean areDrained) {
    LogPlan plan = planOf(config, dc);
    Set<String> drained = new TreeSet<>(plan.drained());
    if (areDrained) {
      drained.addAll(names);
    } else {
      drained.removeAll(names);
    }
    return replan(config, plan, List.copyOf(drained));
  }

  private static LogPlan planOf(ClusterConfig config, Dc dc) {
    LogPlan plan = config.logPlanOf(dc);
    if (plan != null) {
      return plan;
    }
    Layout layout = new Layout(config);
    return new LogPlan(
        dc,
        LogSeats.founderCount(config, dc),
        List.of(),
        IntStream.range(0, config.partitions())
            .mapToObj(partition ->
                IntStream.of(layout.logReplicas(dc, partition)).mapToObj(layout::nameOf).toList())
            .toList());
  }

  private static ClusterConfig replan(ClusterConfig config, LogPlan before, List<String> drained) {
    List<String> active =
        config.nodes().stream()
            .filter(node -> node.dc() == before.dc() && node.roles().contains(Role.LOG))
            .map(Node::name)
            .filter(name -> !drained.contains(name))
            .toList();
    if (active.size() < Layout.RAFT_REPLICAS) {
      throw Failure.usage(
          "%s would have %d log nodes, but needs at least %d: add one first"
              .formatted(before.dc(), active.size(), Layout.RAFT_REPLICAS));
    }
    LogPlanner planner = new LogPlanner(active, before.partitions());
    planner.emptyDrainedNodes();
    planner.level();
    return config.withLogPlan(
        new LogPlan(before.dc(), before.founders(), drained, planner.partitions));
  }

  private void emptyDrainedNodes() {
    for (List<String> nodes : partitions) {
      for (int seat = 0; seat < nodes.size(); seat++) {
        if (!active.contains(nodes.get(seat))) {
          nodes.set(
              seat,
              active.stream().filter(node -> !nodes.contains(node)).min(byLoad()).orElseThrow());
        }
      }
    }
  }

  /** The first seat leads, which costs most. So it moves just if that evens the leaders out too. */
  private void level() {
    while (true) {
      String from = Collections.max(active, byLoad());
      String to = Collections.min(active, byLoad());
      if (seatsOf(from) - seatsOf(to) <= 1) {
        return;
      }
      boolean wantsLead = leadsOf(from) - leadsOf(to) > 1;
      List<String> nodes =
          partitions.stream()
              .filter(group -> group.contains(from) && !group.contains(to))
              .min(Comparator.comparing(group -> group.getFirst().equals(from) != wantsLead))
              .orElseThrow();
      nodes.set(nodes.indexOf(from), to);
    }
  }

  private Comparator<String> byLoad() {
    return Comparator.comparingLong(this::seatsOf).thenComparingLong(this::leadsOf);
  }

  private long seatsOf(String node) {
    return partitions.stream().filter(nodes -> nodes.contains(node)).count();
  }

  private long leadsOf(String node) {
    return partitions.stream().filter(nodes -> nodes.getFirst().equals(node)).count();
  }
}
