package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.flow.BackgroundPace;
import feedshift.core.ClusterConfig;
import feedshift.core.ControlApi.Action;
import feedshift.core.ControlApi.Command;
import feedshift.core.ControlApi.GatewayReport;
import feedshift.core.ControlApi.LogReport;
import feedshift.core.ControlApi.Outcomes;
import feedshift.core.ControlApi.ShadowTally;
import feedshift.core.ControlApi.Shadowing;
import feedshift.core.ControlApi.ShardState;
import feedshift.core.ControlApi.ShardStatus;
import feedshift.core.ControlApi.Status;
import feedshift.core.ControlApi.StoreOrders;
import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.core.Role;
import feedshift.core.Sharding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A controller and its stores, stepped by hand under steady traffic. Each step checks the rules.
 */
final class Bench {
  private static final long STEP_MILLIS = 50;

  final Layout layout;
  final Ledger ledger;
  final TreeMap<Integer, FakeStore> stores = new TreeMap<>();
  final Set<Integer> frozen = new HashSet<>();
  Controller controller;
  long now;
  long visible;
  int pageMicros = 5000;
  int listCallMicros = 1000;
  int rowCallMicros = 1000;
  int callsPerStep = 100;
  long reportDelayMillis;

  /** With more shards than this, the row store's calls take seconds. */
  int rowCapacity = Layouts.SHARDS;

  /** The same for shadow reads at their full share, so that a trial can miss an overload. */
  int shadowCapacity = Layouts.SHARDS;

  /** Row nodes whose shadow reads take a second. */
  final Set<Integer> slow = new HashSet<>();

  /** What each cut costs the list store, however small; 0 if it keeps up. */
  long listMillisPerCut;

  private final ArrayDeque<Runnable> lateReports = new ArrayDeque<>();
  private long listCut;
  private long listCutAt;

  Bench() {
    this(Layouts.SMALL);
  }

  Bench(Layout start) {
    layout = new Layout(start.config());
    ledger = new Ledger(layout, Dc.EAST, Checkpoint.first(layout));
    controller = newLeader();
    Arrays.stream(layout.nodes(Dc.EAST, Role.LIST)).forEach(this::restart);
    Arrays.stream(layout.nodes(Dc.EAST, Role.ROW)).forEach(this::restart);
    run(1500);
  }

  Controller newLeader() {
    return new Controller(layout, Dc.EAST, ledger, (_, _, _) -> "table home, keys 42", now);
  }

  long shardsOnRowStore() {
    return ledger.shards().stream().filter(Shard::isOnRowStore).count();
  }

  void restart(int node) {
    stores.put(node, new FakeStore(node));
  }

  int addRowNode() {
    return addRowNode(null);
  }

  int addRowNode(Sharding.@Nullable Kind holds) {
    List<ClusterConfig.Node> nodes = new ArrayList<>(layout.config().nodes());
    int number = nodes.size();
    nodes.add(
        ClusterConfig.Node.unplaced("row-" + number, Dc.EAST, List.of(Role.ROW), 1, 1)
            .holding(holds));
    layout.update(layout.config().withNodes(nodes));
    restart(number);
    return number;
  }

  void drain(int node) {
    List<String> drained = new ArrayList<>(layout.config().drained());
    drained.add(layout.nameOf(node));
    layout.update(layout.config().withDrained(drained));
  }

  FakeStore store(int node) {
    return Objects.requireNonNull(stores.get(node));
  }

  void command(Action action) {
    command(action, true);
  }

  void command(Action action, boolean cutover) {
    commands(new Command(action, Layouts.allShards(), cutover, true, "test", 0));
  }

  /** Puts the commands into one record. */
  void commands(Command... commands) {
    Arrays.stream(commands).forEach(controller::vet);
    step(List.of(commands));
  }

  Status status() {
    return controller.status(ledger.cut(visible), now, 0);
  }

  ShardStatus shard(int number) {
    return status().shards().get(number);
  }

  boolean allAre(ShardState state) {
    return status().shards().stream().allMatch(shard -> shard.state() == state);
  }

  /** Returns how long it took. */
  long runUntil(BooleanSupplier condition) {
    return runUntil(condition, 30_000);
  }

  long runUntil(BooleanSupplier condition, long limitMillis) {
    long start = now;
    while (!condition.getAsBoolean()) {
      assertThat(now - start).as(() -> shard(0).toString()).isLessThan(limitMillis);
      step(List.of());
    }
    return now - start;
  }

  long runUntil(ShardState state) {
    return runUntil(() -> allAre(state));
  }

  void run(long millis) {
    long end = now + millis;
    runUntil(() -> now >= end, Long.MAX_VALUE);
  }

  private void step(List<Command> commands) {
    now += STEP_MILLIS;
    controller.planner().report(new LogReport(0, new LogApi.Place(now, 0)));
    Decision decision = Decision.decode(controller.decide(commands, visible, now, now).encode());
    ledger.apply(decision);
    if (decision.makesCut()) {
      controller.cutCommitted(now);
    }
    if (now - listCutAt >= listMillisPerCut && listCut < ledger.newest().number()) {
      listCut = listMillisPerCut == 0 ? ledger.newest().number() : listCut + 1;
      listCutAt = now;
    }
    for (FakeStore store : stores.values()) {
      if (!frozen.contains(store.node)) {
        Cut cut = store.node == Layouts.LIST ? ledger.cut(listCut) : ledger.newest();
        store.obey(
            new StoreOrders(List.of(cut), visible, controller.plan(), 1, false, true, 0), now);
        controller.heard(store.node, store.report(), now);
      }
    }
    checkNeededCopiesAreKept();
    visible = Math.max(visible, controller.cutToShow(now));
    Runnable report = reportOfTraffic();
    lateReports.add(report);
    while (lateReports.size() > reportDelayMillis / STEP_MILLIS) {
      lateReports.remove().run();
    }
    if (now % BackgroundPace.PERIOD.toMillis() == 0) {
      controller.endThrottlePeriod(now);
    }
  }

  private Runnable reportOfTraffic() {
    long serving = Arrays.stream(ledger.cut(visible).epochs()).filter(e -> e % 2 == 0).count();
    long onRow = callsPerStep * serving / Layouts.SHARDS;
    GatewayReport report =
        new GatewayReport(
            histogram(pageMicros, callsPerStep),
            new int[0],
            histogram(listCallMicros, callsPerStep - onRow),
            histogram(serving > rowCapacity ? 4_000_000 : rowCallMicros, onRow),
            Outcomes.NONE,
            shadowTallies(),
            null);
    return () -> controller.heard(report);
  }

  private List<ShadowTally> shadowTallies() {
    List<Shadowing> shadowings =
        status().shards().stream().map(ShardStatus::shadowing).filter(Objects::nonNull).toList();
    boolean isOverloaded =
        shadowings.stream().mapToInt(Shadowing::eighths).sum() > 8 * shadowCapacity;
    return shadowings.stream()
        .flatMapToInt(shadowing -> Arrays.stream(shadowing.nodes()))
        .distinct()
        .mapToObj(node -> {
          int[] counts = new int[ShadowTally.BUCKETS];
          boolean isSlow = isOverloaded || slow.contains(node) || frozen.contains(node);
          counts[ShadowTally.bucketOf(isSlow ? 1_000_000 : rowCallMicros)] = callsPerStep / 10;
          return new ShadowTally(node, counts);
        })
        .toList();
  }

  private static int[] histogram(int micros, long requests) {
    int[] counts = new int[GatewayReport.BUCKETS];
    counts[GatewayReport.bucketOf(micros)] = (int) requests;
    return counts;
  }

  private void checkNeededCopiesAreKept() {
    LongStream.rangeClosed(visible, ledger.newest().number())
        .mapToObj(ledger::cut)
        .forEach(cut -> {
          for (int shard = 0; shard < Layouts.SHARDS; shard++) {
            assertThat(ledger.shard(shard).holders() & Shard.storeOf(cut.epochs()[shard]))
                .isNotZero();
          }
        });
  }
}
