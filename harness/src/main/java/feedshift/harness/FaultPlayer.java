package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Plays faults on the east of a local cluster, one at a time. */
final class FaultPlayer {
  static final int DC = 0;

  private static final int ZONES = 3;

  /** About what a busy host's scheduler gives one guest before the next. */
  private static final Duration STOLEN_SLICE = Duration.ofMillis(10);

  /** A fault's cost includes this long after its end, since a node may be slow when it is back. */
  private static final Duration AFTERMATH = Duration.ofSeconds(5);

  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(200);

  /**
   * A fault as it happened. Times are nanoseconds since the round began.
   *
   * @param node the victims' names, with commas between them
   * @param progress how far the move had come, from 0 to 1
   * @param mended when the node was ready again, or the data centers had caught up
   * @param settled when the next fault was free to begin
   * @param flood what an overload got
   */
  record Played(
      PlannedFault fault,
      String node,
      double progress,
      long began,
      long ended,
      long mended,
      long settled,
      ReadFlood.@Nullable Outcome flood) {
    Played(
        PlannedFault fault,
        String node,
        double progress,
        long began,
        long ended,
        long mended,
        long settled) {
      this(fault, node, progress, began, ended, mended, settled, null);
    }
  }

  private final Rig rig;
  private final Admin admin;
  private final LocalCluster cluster;
  private final Processes processes;
  private final List<PlannedFault> faults;
  private final List<Played> played = new ArrayList<>();
  private @Nullable Workload workload;
  private ReadFlood.@Nullable Outcome flood;

  FaultPlayer(Rig rig, LocalCluster cluster, List<PlannedFault> faults) {
    this.rig = rig;
    this.cluster = cluster;
    this.faults = faults;
    admin = new Admin(rig);
    processes = new Processes(cluster);
  }

  /** Gives a new local cluster a gateway in each zone, if the faults need that. */
  static void prepare(LocalCluster cluster, List<PlannedFault> faults) {
    if (faults.stream().anyMatch(fault -> fault.harm() == PlannedFault.Harm.ZONE)) {
      cluster.run("add", List.of("--role", "gateway", "--dc", Share.DC_NAMES.get(DC)));
    }
  }

  /** Takes the workload whose feeds an overload reads. */
  void floodWith(Workload ofRound) {
    workload = ofRound;
  }

  List<Played> played() {
    return played;
  }

  boolean playsInMoves() {
    return faults.stream().anyMatch(fault -> !fault.harm().followsTheMove());
  }

  boolean playsAfterTheMove() {
    return faults.stream().anyMatch(fault -> fault.harm().followsTheMove());
  }

  /** Every move that meets a fault runs to its end, so its copies are verified. */
  void playInMoves(Mover mover, boolean throttle, NodeWatch watch, LongSupplier clock) {
    for (PlannedFault fault : faults) {
      if (!fault.harm().followsTheMove()) {
        play(fault, mover.reachMiddle(DC, throttle), mover, watch, clock);
      }
    }
    mover.move(throttle);
  }

  void playAfterTheMove(Mover mover, NodeWatch watch, LongSupplier clock) {
    for (PlannedFault fault : faults) {
      if (fault.harm().followsTheMove()) {
        play(fault, 1, mover, watch, clock);
      }
    }
  }

  private void play(
      PlannedFault fault, double progress, Mover mover, NodeWatch watch, LongSupplier clock) {
    List<ClusterFile.Node> running =
        rig.cluster().nodes().stream()
            .filter(node -> !processes.handles(List.of(node)).isEmpty())
            .toList();
    List<ClusterFile.Node> victims =
        victims(fault, rig.cluster().nodesIn(DC).stream().filter(running::contains).toList());
    List<String> names = victims.stream().map(ClusterFile.Node::name).toList();
    String node = String.join(",", names);
    names.forEach(watch::expectToStop);
    rig.progress()
        .say(
            "  %s at %.0f%% of a move"
                .formatted((fault.name() + " " + node).strip(), 100 * progress));
    if (fault.harm().followsTheMove()) {
      // The page cache does not outlast a loss of power.
      victims.forEach(victim -> admin.onNode("evict", victim));
    }
    long began = clock.getAsLong();
    Runnable mend = strike(fault, victims, mover);
    long ended = clock.getAsLong();
    mend.run();
    awaitWhole(running, clock);
    long mended = clock.getAsLong();
    Threads.sleep(AFTERMATH);
    names.forEach(watch::expectToRun);
    played.add(new Played(fault, node, progress, began, ended, mended, clock.getAsLong(), flood));
    flood = null;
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
      case OVERLOAD ->
          flood = new ReadFlood(rig, Objects.requireNonNull(workload), DC).play(fault.length());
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
      case ZONE, POWER_CUT -> {
        // A machine without power is silent, whereas a killed process closes its connections.
        processes.signal("STOP", victims);
        Threads.sleep(fault.length());
        processes.kill(victims);
        victims.forEach(node -> cluster.clearSharedMemory(rig.cluster().nodes().indexOf(node)));
        return () -> processes.boot(victims);
      }
    }
    return () -> {};
  }

  private List<ClusterFile.Node> victims(PlannedFault fault, List<ClusterFile.Node> side) {
    return switch (fault.harm()) {
      case POWER_CUT -> side;
      case ZONE -> {
        // The nodes of each role take the three zones in turn, and control's leader is lost.
        int zone = zoneOf(weightiest("control", side).getFirst());
        yield side.stream().filter(node -> zoneOf(node) == zone).toList();
      }
      default -> weightiest(fault.role(), side);
    };
  }

  private int zoneOf(ClusterFile.Node node) {
    return rig.cluster().nodesIn(DC).stream()
            .filter(other -> other.roles().equals(node.roles()))
            .toList()
            .indexOf(node)
        % ZONES;
  }

  /** The node with this role whose loss hurts most, or none if no node has the role. */
  private List<ClusterFile.Node> weightiest(String role, List<ClusterFile.Node> side) {
    return side.stream()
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

  /** Waits until the nodes are ready, and no answer of this second or the last was behind. */
  private void awaitWhole(List<ClusterFile.Node> nodes, LongSupplier clock) {
    long deadline = clock.getAsLong() + PATIENCE.toNanos();
    while (true) {
      Map<String, JsonNode> states = admin.nodes();
      List<String> unready =
          nodes.stream()
              .map(ClusterFile.Node::name)
              .filter(name ->
                  !states
                      .getOrDefault(name, MissingNode.getInstance())
                      .path("ready")
                      .asBoolean(false))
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
