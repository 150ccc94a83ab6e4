package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The phases of a round, as the leading load machine takes them under live traffic. */
final class Script {
  private static final int SETTLE_S = 2;

  /**
   * What a round gave, as far as it got. A time is NaN if that step did not end.
   *
   * @param more further fields of the report
   */
  record Outcome(
      List<Phase> phases,
      long entries,
      double moveS,
      double wholeS,
      double rollbackS,
      double secondMoveS,
      ObjectNode more) {}

  private final Rig rig;
  private final Plan plan;
  private final Traffic traffic;
  private final HeavySenders heavySenders;
  private final RowNodes rowNodes;
  private final @Nullable FaultPlayer faults;
  private final NodeWatch nodes;
  private final Admin admin;
  private final Mover mover;
  private final List<Phase> phases = new ArrayList<>();
  private final List<ForecastCheck> forecasts = List.of(new ForecastCheck(), new ForecastCheck());
  private Usage usage;
  private int second;
  private long entries;
  private double listCopies;
  private @Nullable Growth growth;
  private double moveS = Double.NaN;
  private double wholeS = Double.NaN;
  private long moveBegan;
  private double rollbackS = Double.NaN;
  private double secondMoveS = Double.NaN;

  Script(
      Rig rig,
      Plan plan,
      Traffic traffic,
      HeavySenders heavySenders,
      RowNodes rowNodes,
      @Nullable FaultPlayer faults) {
    this.rig = rig;
    this.faults = faults;
    this.heavySenders = heavySenders;
    this.rowNodes = rowNodes;
    nodes = new NodeWatch(rig);
    this.plan = plan;
    this.traffic = traffic;
    admin = new Admin(rig);
    mover = new Mover(admin, rig.progress(), shards -> watch(shards + "; "));
    usage = Usage.read(admin);
  }

  void play() {
    try (nodes) {
      nodes.start();
      heavySenders.start();
      playPhases();
    }
  }

  Outcome outcome() {
    ObjectNode more = Json.MAPPER.createObjectNode();
    more.put("list_copies", listCopies);
    more.putPOJO("lost_nodes", nodes.lost()).set("per_node", nodes.byRoles());
    if (!heavySenders.figures().isEmpty()) {
      more.set("heavy_senders", heavySenders.figures());
    }
    forecasts.forEach(check -> more.withArrayProperty("stages").add(check.figures()));
    if (growth != null) {
      more.set("growth", growth.figures());
    }
    return new Outcome(phases, entries, moveS, wholeS, rollbackS, secondMoveS, more);
  }

  void expectToStop(String node) {
    nodes.expectToStop(node);
  }

  private void playPhases() {
    phase(
        Phase.WARM_UP,
        "Warming up under live traffic, unmeasured",
        () -> waitUntil(plan.warmUpS()));
    phase(
        Phase.BASELINE,
        "Measuring the baseline on the list store",
        () -> waitUntil(second + plan.baselineS()));
    phase(Phase.MOVE, "Moving every shard to the row store, in both data centers", this::move);
    if (Double.isNaN(wholeS)) {
      phase(Phase.TRAILING, "Waiting for the row copies that trail", this::awaitTrailingCopies);
    }
    if (plan.rollback()) {
      phase("moved", "Serving from the row store", () -> waitUntil(second + SETTLE_S));
      phase("rollback", "Rolling back to the list store", this::rollBack);
      phase("second_move", "Moving again", this::moveAgain);
    }
    if (faults != null && faults.playsInMoves()) {
      phase(
          "faults",
          "Playing faults in the middle of further moves",
          () -> faults.playInMoves(mover, plan.throttle(), nodes, traffic::now));
    }
    if (!plan.keepList()) {
      phase(
          "finish",
          "Finishing: stopping the list nodes and evicting the row store's files",
          this::finish);
    }
    phase(Phase.AFTER, "Measuring on the row store", () -> waitUntil(second + plan.afterS()));
    if (faults != null && faults.playsAfterTheMove()) {
      phase(
          "outages",
          "Playing faults on the row store",
          () -> faults.playAfterTheMove(mover, nodes, traffic::now));
    }
    if (plan.shape() == Shape.GROWTH) {
      growth = new Growth(rig, plan, this, heavySenders, rowNodes);
      growth.play();
    }
  }

  private void finish() {
    if (!mover.awaitTrailingCopies()) {
      rig.progress().say("  a row node is lost, so the list copies stay");
      return;
    }
    rig.cluster().withRole("list").forEach(node -> expectToStop(node.name()));
    mover.finish();
  }

  private void move() {
    listCopies = mover.listCopies(rig.cluster());
    moveBegan = System.nanoTime();
    moveS = mover.move(plan.throttle(), forecasts);
    wholeS = mover.hasTrailingCopies() ? Double.NaN : moveS;
    entries = mover.entries();
    rig.progress().say("  moved and verified %,d entries in %.1f s".formatted(entries, moveS));
  }

  private void awaitTrailingCopies() {
    if (mover.awaitTrailingCopies()) {
      wholeS = (System.nanoTime() - moveBegan) / 1e9;
      rig.progress().say("  every copy was verified after %.1f s".formatted(wholeS));
    } else {
      rig.progress().say("  a row node is lost, so its copies are not verified");
    }
  }

  private void moveAgain() {
    secondMoveS = mover.move(plan.throttle());
    mover.awaitTrailingCopies();
  }

  private void rollBack() {
    rollbackS = mover.rollBack();
    rig.progress().say("  rolled back in %.2f s".formatted(rollbackS));
    waitUntil(Measurements.second(traffic.now()) + SETTLE_S);
  }

  /** A phase lasts to the end of the second in which its work ends. */
  void phase(String name, String announcement, Runnable work) {
    rig.progress().say(announcement);
    int from = second;
    try {
      work.run();
    } catch (RunFailed e) {
      int to = Math.max(from + 1, Measurements.second(traffic.now()));
      phases.add(new Phase(name, from, to, Json.MAPPER.createObjectNode()));
      throw e;
    }
    if (second == from || Measurements.second(traffic.now()) > second) {
      waitUntil(Measurements.second(traffic.now()) + 1);
    }
    Usage before = usage;
    usage = Usage.read(admin);
    phases.add(new Phase(name, from, second, usage.since(before, rig.cluster())));
  }

  private void waitUntil(int end) {
    long left;
    while ((left = end * 1_000_000_000L - traffic.now()) > 0) {
      watch("");
      Threads.sleep(Duration.ofNanos(Math.min(left, 200_000_000)));
    }
    second = end;
  }

  void watch(String news) {
    traffic.checkRunning();
    rig.progress().tick(() -> news + lately());
  }

  private String lately() {
    int to = Measurements.second(traffic.now());
    Function<Measurements.Metric, Double> p99 =
        metric -> rig.measurements().spread(metric, Measurements.BOTH, to - 5, to).ms(99);
    return "p99 of the last 5 s here: page %.1f ms, ack %.1f ms, schedule lag %.1f ms; %d wrong"
        .formatted(
            p99.apply(Measurements.Metric.PAGE),
            p99.apply(Measurements.Metric.ACK),
            p99.apply(Measurements.Metric.SCHEDULE_LAG),
            rig.findings().wrong());
  }
}
