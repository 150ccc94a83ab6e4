package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import tools.jackson.databind.JsonNode;

/** Plays faults on the east of a local cluster, one at a time and each in the middle of a move. */
final class FaultPlayer {
  static final int DC = 0;

  /** About what a busy host's scheduler gives one guest before the next. */
  private static final Duration STOLEN_SLICE = Duration.ofMillis(10);

  /** A fault's cost includes this long after its end, since a node may be slow when it is back. */
  private static final Duration AFTERMATH = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * A fault as it happened. Times are nanoseconds since the round began.
   *
   * @param node the victim, which is empty for a partition
   * @param progress how far the move had come, from 0 to 1
   * @param mended when the node was ready again, or the data centers had caught up
   * @param settled when the next fault was free to begin
   */
  record Played(
      PlannedFault fault,
      String node,
      double progress,
      long began,
      long ended,
      long mended,
      long settled) {}

  private final Rig rig;
  private final Admin admin;
  private final LocalCluster cluster;
  private final Processes processes;
  private final List<PlannedFault> faults;
  private final List<Played> played = new ArrayList<>();

  FaultPlayer(Rig rig, LocalCluster cluster, List<PlannedFault> faults) {
    this.rig = rig;
    this.cluster = cluster;
    this.faults = faults;
    admin = new Admin(rig);
    processes = new Processes(cluster);
  }

  List<Played> played() {
    return played;
  }

  /** Every move that meets a fault runs to its end, so its copies are verified. */
  void play(Mover mover, boolean throttle, NodeWatch watch, LongSupplier clock) {
    for (PlannedFault fault : faults) {
      double progress = mover.reachMiddle(DC, throttle);
      List<ClusterFile.Node> victims = victims(fault.role());
      String node = victims.isEmpty() ? "" : victims.getFirst().name();
      watch.expectToStop(node);
      rig.progress()
          .say(
              "  %s at %.0f%% of a move"
                  .formatted((fault.name() + " " + node).strip(), 100 * progress));
      long began = clock.getAsLong();
      Runnable mend = strike(fault, victims, mover);
      long ended = clock.getAsLong();
      mend.run();
      awaitWhole(clock);
      long mended = clock.getAsLong();
      Threads.sleep(AFTERMATH);
      watch.expectToRun(node);
      played.add(new Played(fault, node, progress, began, ended, mended, clock.getAsLong()));
      // A series takes long, so one that is interrupted should have told what it has measured.
      JsonNode cost = new FaultCosts(rig.measurements(), 0).of(List.of(played.getLast())).get(0);
      rig.progress().say("  " + FaultCosts.describeFault(cost));
    }
    mover.move(throttle);
  }

  /** Returns when the fault is over, with whatever must still be done to mend its harm. */
  private Runnable strike(PlannedFault fault, List<ClusterFile.Node> victims, Mover mover) {
    switch (fault.harm()) {
      case STARVE -> processes.halve(victims, STOLEN_SLICE, fault.length());
      case FREEZE -> {
        processes.signal("STOP", victims);
        Threads.sleep(fault.length());
        processes.signal("CONT", victims);
      }
      case PARTITION -> {
        cluster.run("partition", List.of());
        Threads.sleep(fault.length());
        cluster.run("heal", List.of());
      }
      case KILL -> {
        processes.kill(victims);
        Threads.sleep(fault.length());
        if (fault.role().equals("list")) {
          // A lost machine does not return in time to help, so the row copies must end the outage.
          mover.awaitRows(DC);
        }
        return () -> processes.start(victims);
      }
    }
    return () -> {};
  }

  /** The node with this role whose loss hurts most, or none if no node has the role. */
  private List<ClusterFile.Node> victims(String role) {
    return rig.cluster().nodesIn(DC).stream()
        .filter(node -> node.roles().contains(role))
        .max(Comparator.comparingDouble(node -> weight(role, admin.metrics(node))))
        .stream()
        .toList();
  }

  /** Log and control share processes, so a log's leader is chosen that does not lead control. */
  private static double weight(String role, Map<String, Double> metrics) {
    double control = metrics.getOrDefault("feedshift_control_leading", 0.0);
    double partitions = metrics.getOrDefault("feedshift_log_leading", 0.0);
    return role.equals("control") ? control : 2 * Math.min(1, partitions) - control;
  }

  /** Waits until every node is ready, and no answer of this second or the last was behind. */
  private void awaitWhole(LongSupplier clock) {
    long deadline = clock.getAsLong() + PATIENCE.toNanos();
    while (true) {
      List<String> unready =
          admin.nodes().entrySet().stream()
              .filter(node -> !node.getValue().path("ready").asBoolean(false))
              .map(Map.Entry::getKey)
              .toList();
      int second = Measurements.second(clock.getAsLong());
      long behind =
          rig.measurements()
              .spread(Measurements.Metric.BEHIND, Measurements.BOTH, second - 1, second + 1)
              .count();
      if (unready.isEmpty() && behind == 0) {
        return;
      }
      if (clock.getAsLong() > deadline) {
        throw new RunFailed(
            "%d s after a fault, %s"
                .formatted(
                    PATIENCE.toSeconds(),
                    unready.isEmpty() ? "answers are still behind" : unready + " are not ready"));
      }
      Threads.sleep(POLL);
    }
  }
}
