package feedshift.simulation;

import feedshift.cli.sizing.LogPlanner;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogPlan;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import feedshift.log.seats.Leftovers;
import feedshift.simhost.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An operator who drains log nodes, and lets them hold replicas again, so that seats keep moving.
 */
final class Reseating {

  private final Cluster cluster;
  private boolean isRunning;
  private int moves;

  Reseating(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The file with further log nodes on each side, which begin as drained. */
  static ClusterConfig withSpares(ClusterConfig config, Shape shape, int spares) {
    Layout founders = new Layout(config);
    List<ClusterConfig.Node> nodes = new ArrayList<>(config.nodes());
    ClusterConfig planned = config;
    for (Dc dc : Dc.values()) {
      List<ClusterConfig.Node> added =
          IntStream.range(0, spares)
              .mapToObj(i -> shape.node(dc, shape.logNodes() + i, Role.LOG))
              .toList();
      nodes.addAll(added);
      planned =
          planned.withLogPlan(
              new LogPlan(
                  dc,
                  shape.logNodes(),
                  added.stream().map(ClusterConfig.Node::name).toList(),
                  IntStream.range(0, shape.partitions())
                      .mapToObj(p ->
                          IntStream.of(founders.logReplicas(dc, p))
                              .mapToObj(founders::nameOf)
                              .toList())
                      .toList()));
    }
    return planned.withNodes(nodes);
  }

  void start(RandomGenerator random) {
    isRunning = true;
    changeLater(random.nextInt(2, 9), random);
  }

  private void changeLater(int times, RandomGenerator random) {
    cluster.world.after(
        Duration.ofMillis(random.nextInt(1500)),
        () -> {
          if (isRunning && times > 0) {
            Dc dc = cluster.orEast(random.nextInt(3) == 0 ? Dc.WEST : Dc.EAST);
            List<Integer> nodes =
                new ArrayList<>(IntStream.of(cluster.nodes(dc, Role.LOG)).boxed().toList());
            Collections.shuffle(nodes, random);
            if (Zoning.isIn(cluster.world.seed())) {
              nodes = Zones.inTurn(nodes, node -> Zoning.zoneOf(cluster, node));
            }
            useOnly(
                dc, nodes.stream().limit(random.nextInt(3, 5)).mapToInt(node -> node).toArray());
            changeLater(times - 1, random);
          }
        });
  }

  /** Drains all log nodes of a data center but these. */
  void useOnly(Dc dc, int... nodes) {
    List<String> used = IntStream.of(nodes).mapToObj(cluster::name).toList();
    List<String> others =
        IntStream.of(cluster.nodes(dc, Role.LOG))
            .mapToObj(cluster::name)
            .filter(name -> !used.contains(name))
            .toList();
    cluster.diary.note("plan the log for " + used);
    cluster.files.edit(file ->
        LogPlanner.setDrained(LogPlanner.setDrained(file, dc, used, false), dc, others, true));
  }

  /**
   * Waits until every node knows each seat to be where it should be, and no folder is left over.
   */
  void finish() {
    isRunning = false;
    cluster.await(
        () -> unfinished().isEmpty(),
        Duration.ofMinutes(2),
        () -> "seats still move: " + unfinished());
    int before = moves;
    moves =
        cluster.files.layoutOf(0).revocations().seats().stream()
            .mapToInt(LogSeats.Move::number)
            .sum();
    cluster.diary.count("log seats moved", moves - before);
  }

  private List<String> unfinished() {
    List<String> left = new ArrayList<>();
    for (int node : cluster.absences.nodesInService().toArray()) {
      if (!cluster.world.isUp(node)) {
        continue;
      }
      LogSeats seats = cluster.files.layoutOf(node).logSeats();
      for (Dc dc : cluster.absences.inService()) {
        IntStream.range(0, cluster.layout.partitions())
            .mapToObj(partition -> seats.next(dc, partition))
            .filter(Objects::nonNull)
            .forEach(move -> left.add(cluster.name(node) + " awaits " + move));
      }
      if (!cluster.isReady(node)) {
        left.add(cluster.name(node) + " is not ready");
      }
    }
    if (left.isEmpty()) {
      cluster
          .absences
          .nodesInService()
          .filter(cluster.world::isUp)
          .forEach(node -> tidy(node, left));
    }
    return left;
  }

  /** As the runbook says, the operator deletes what a node cannot know to be spare. */
  private void tidy(int node, List<String> left) {
    SimDisk disk = cluster.world.disk(node);
    Layout layout = cluster.files.layoutOf(node);
    for (Leftovers.Leftover leftover :
        Leftovers.on(
            disk, number -> layout.logPartitionsOf(node).noneMatch(own -> own == number))) {
      if (leftover.isFolder() && Leftovers.isSpare(disk.folder(leftover.name()))) {
        left.add(cluster.name(node) + " has " + leftover.name());
      } else {
        cluster.diary.count("leftovers that an operator deleted", 1);
        disk.delete(leftover.name());
        disk.sync();
      }
    }
  }
}
