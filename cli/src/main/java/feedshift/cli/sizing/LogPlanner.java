package feedshift.cli.sizing;

import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogPlan;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import feedshift.core.placement.ZoneRisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Puts each log partition's seats in different zones, and then spreads them as evenly over the log
 * nodes as that allows. It moves as few as that takes.
 */
public final class LogPlanner {
  private final List<String> active;
  private final List<List<String>> partitions;
  private final Map<String, String> zones = new HashMap<>();

  private LogPlanner(ClusterConfig config, LogPlan before, List<String> drained) {
    active =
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
    config.nodes().forEach(node -> zones.put(node.name(), node.failureDomain()));
    partitions = before.partitions().stream().<List<String>>map(ArrayList::new).toList();
  }

  /**
   * For a data center that has not started yet. Where a ring of its log nodes would not obey its
   * zones, the file gets first seats that do.
   */
  public static ClusterConfig found(ClusterConfig config, Dc dc) {
    if (!Zones.areNamed(config, dc)
        || LogSeats.founderCount(config, dc) <= Layout.RAFT_REPLICAS
        || ZoneRisk.ofSeats(new Layout(config), dc).isEmpty()) {
      return config;
    }
    LogPlan ring = planOf(config, dc);
    LogPlanner planner = new LogPlanner(config, ring, List.of());
    planner.plan();
    planner.levelLeads();
    return config.withLogPlan(
        new LogPlan(dc, ring.founders(), List.of(), planner.partitions, planner.partitions));
  }

  /** The file with a plan that obeys the zones, or as it is if no seat has to move for that. */
  public static ClusterConfig mend(ClusterConfig config, Dc dc) {
    LogPlan plan = planOf(config, dc);
    LogPlanner planner = new LogPlanner(config, plan, plan.drained());
    planner.separateZones();
    return planner.partitions.equals(plan.partitions())
        ? config
        : replan(config, plan, plan.drained());
  }

  /** Gives {@code withNode}, whose last node is a new log node, a plan with a share for it. */
  public static ClusterConfig add(ClusterConfig config, ClusterConfig withNode) {
    LogPlan plan = planOf(config, withNode.nodes().getLast().dc());
    return replan(withNode, plan, plan.drained());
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
    LogPlanner planner = new LogPlanner(config, before, drained);
    planner.plan();
    return config.withLogPlan(
        new LogPlan(
            before.dc(), before.founders(), drained, planner.partitions, before.firstSeats()));
  }

  private void plan() {
    emptyDrainedNodes();
    separateZones();
    while (moveOneSeat()) {
      // Each move makes the loads more even, so this ends.
    }
  }

  private void emptyDrainedNodes() {
    for (List<String> nodes : partitions) {
      for (String from : List.copyOf(nodes)) {
        if (!active.contains(from)) {
          nodes.set(nodes.indexOf(from), bestHeir(nodes, from).orElseThrow());
        }
      }
    }
  }

  /** Of the seats that share a zone, the busiest node's goes. Among equals, the leader stays. */
  private void separateZones() {
    for (List<String> nodes : partitions) {
      for (String from :
          nodes.reversed().stream()
              .sorted(Comparator.comparingLong(this::seatsOf).reversed())
              .toList()) {
        bestHeir(nodes, from)
            .filter(to -> zonesGained(nodes, from, to) > 0)
            .ifPresent(to -> nodes.set(nodes.indexOf(from), to));
      }
    }
  }

  private Optional<String> bestHeir(List<String> nodes, String from) {
    return active.stream()
        .filter(node -> !nodes.contains(node))
        .min(
            Comparator.<String>comparingLong(to -> -zonesGained(nodes, from, to))
                .thenComparing(byLoad()));
  }

  /** The first seat leads, which costs most. So it moves just if that evens the leaders out too. */
  private boolean moveOneSeat() {
    List<String> idlestFirst = active.stream().sorted(byLoad()).toList();
    for (String from : active.stream().sorted(byLoad().reversed()).toList()) {
      long seats = seatsOf(from);
      for (String to : idlestFirst.stream().takeWhile(it -> seats - seatsOf(it) > 1).toList()) {
        boolean wantsLead = leadsOf(from) - leadsOf(to) > 1;
        Optional<List<String>> group =
            partitions.stream()
                .filter(nodes -> nodes.contains(from) && !nodes.contains(to))
                .filter(nodes -> zonesGained(nodes, from, to) >= 0)
                .min(Comparator.comparing(nodes -> nodes.getFirst().equals(from) != wantsLead));
        if (group.isPresent()) {
          group.get().set(group.get().indexOf(from), to);
          return true;
        }
      }
    }
    return false;
  }

  /** Before a data center's start, the order of a partition's seats is still free. */
  private void levelLeads() {
    for (boolean improves = true; improves; ) {
      improves = false;
      for (List<String> nodes : partitions) {
        String idlest = Collections.min(nodes, Comparator.comparingLong(this::leadsOf));
        if (leadsOf(nodes.getFirst()) - leadsOf(idlest) > 1) {
          Collections.swap(nodes, 0, nodes.indexOf(idlest));
          improves = true;
        }
      }
    }
  }

  private long zonesGained(List<String> nodes, String from, String to) {
    return zoneCount(nodes.stream().map(node -> node.equals(from) ? to : node).toList())
        - zoneCount(nodes);
  }

  private long zoneCount(List<String> nodes) {
    return nodes.stream().map(zones::get).distinct().count();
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
