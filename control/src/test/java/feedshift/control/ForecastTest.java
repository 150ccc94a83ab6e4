package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import feedshift.control.move.TimeLeft;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.PlanApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plan of a move, and its time left. */
class ForecastTest {
  private static final List<Integer> ROW_NODES = List.of(ROW_A, ROW_B, ROW_C);

  private final Bench bench = new Bench();

  ForecastTest() {
    bench.store(LIST).copyBytes = 1L << 29;
    bench.run(500);
  }

  @Test
  void aPlanChangesNothingAndGrowsWithItsShards() {
    long version = bench.ledger.planVersion();
    PlanApi.Plan all = plan(Layouts.allShards());
    PlanApi.Plan half = plan(0, 1, 2, 3);
    bench.run(1000);
    assertThat(bench.ledger.planVersion()).isEqualTo(version);
    assertThat(bench.status().secondsLeft()).isZero();
    assertThat(half.shards()).containsExactly(0, 1, 2, 3);
    assertThat(all.stages().build()).isGreaterThan(1.5 * half.stages().build());
    assertThat(all.stages().verify()).isGreaterThan(1.5 * half.stages().verify());
    assertThat(all.peaks())
        .filteredOn(peak -> ROW_NODES.contains(peak.node()))
        .hasSize(3)
        .allMatch(peak -> peak.peakBytes() >> 20 == 3829);
  }

  @Test
  void nothingIsLeftOfAMoveThatIsOverOrHeld() {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
    bench.run(500);
    assertThat(bench.status().secondsLeft()).isZero();
    PlanApi.Stages left = plan(0).stages();
    assertThat(left.cutOver()).isEqualTo(5.75);
    assertThat(left.verify()).as("one row digest of 512 MiB").isBetween(4.025, 4.028);
    assertThat(left.total()).isEqualTo(left.verify() + 5.75);
    bench.command(Action.CUTOVER);
    bench.runUntil(ShardState.MOVED);
    assertThat(plan(Layouts.allShards()).shards()).isEmpty();
  }

  @Test
  void aLimitSlowsThePlanOnlyAsFarAsItIsBelowTheUsualPace() {
    PlanApi.Stages usual = plan(Layouts.allShards()).stages();
    bench.commands(Command.limit(50, "test"));
    assertThat(plan(Layouts.allShards()).stages().fetch()).isEqualTo(usual.fetch());
    bench.commands(Command.limit(10, "test"));
    PlanApi.Stages limited = plan(Layouts.allShards()).stages();
    assertThat(limited.fetch() / usual.fetch()).isBetween(3.0, 4.0);
    assertThat(limited.build() / usual.build())
        .as("with 8 of 9 parts of a core")
        .isBetween(8.5, 9.0);
  }

  @Test
  void aLimitThatIsLiftedDoesNotStretchTheTimeLeft() {
    double usual = plan(Layouts.allShards()).stages().total();
    ROW_NODES.forEach(node -> bench.store(node).replayMillis = (long) (1000 * usual));
    bench.commands(
        Command.limit(5, "test"),
        new Command(Action.START, Layouts.allShards(), true, false, "test", 0));
    bench.run(1000);
    assertThat(bench.status().secondsLeft()).isBetween(usual / 2, 1.2 * usual);
  }

  @Test
  void aFetchThatIsSlowUnderALimitDoesNotStretchTheBuild() {
    TimeLeft left = new TimeLeft();
    for (int period = 0; period <= 240; period++) {
      left.endPeriod(new PlanApi.Stages(20 - period / 12.0, 40, 0, 0, 0), 5);
    }
    assertThat(left.seconds()).as("after a fetch of 60 s, in place of 20").isBetween(38.0, 46.0);
  }

  @Test
  void aRollbackCountsTheComparisonOfItsRebuiltListCopies() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    bench.store(LIST).holdsDigests = true;
    bench.command(Action.ROLLBACK);
    bench.run(3000);
    assertThat(bench.shard(0).verifying()).isTrue();
    assertThat(plan(0).stages().verify()).as("7.5 list digests of 512 MiB").isBetween(10.0, 10.25);
  }

  @Test
  void aLeaderWhoseClusterFileLacksARowNodeStillPlans() {
    Layout old = new Layout(bench.layout.config());
    bench.addRowNode();
    bench.command(Action.REBALANCE);
    bench.run(500);
    bench.controller = new Controller(old, Dc.EAST, bench.ledger, (_, _, _) -> "", bench.now);
    bench.run(500);
    assertThat(plan(Layouts.allShards()).stages().build()).isPositive();
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aNewLeaderGoesOnFromTheProgressSoFar() {
    PlanApi.Stages model = plan(Layouts.allShards()).stages();
    ROW_NODES.forEach(
        node -> bench.store(node).replayMillis = (long) (1000 * (model.fetch() + model.build())));
    bench.command(Action.START);
    bench.run((long) (1000 * model.total() / 2));
    double before = bench.status().progress();
    bench.controller = bench.newLeader();
    bench.run(1000);
    assertThat(bench.status().progress()).isGreaterThan(0.3).isCloseTo(before, within(0.2));
  }

  /** The stores' pace swings or changes for good, and their fetch may be out of proportion. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, 1",
    "0.4, 0.4, 1, 1",
    "2, 2, 1, 1",
    "1, 0.2, 10, 1",
    "1, 0.1, 5, 1",
    "1, 0.6, 0, 1",
    "0.6, 1, 0, 1",
    "1, 1, 1, 2",
    "1, 0.5, 5, 0.6"
  })
  void theTimeLeftIsWithinAFactorOfTwoFromTheFirstFifthOn(
      double one, double other, int swingSeconds, double fetchFactor) {
    PlanApi.Stages model = plan(Layouts.allShards()).stages();
    double total = model.total();
    LongToDoubleFunction pace =
        millis ->
            (swingSeconds == 0 ? millis < 500 * total : millis / 1000 / swingSeconds % 2 == 0)
                ? one
                : other;
    bench
        .stores
        .values()
        .forEach(store -> {
          store.replayMillis = (long) (1000 * (model.fetch() + model.build() + model.catchUp()));
          store.fetchShare =
              fetchFactor * model.fetch() / (model.fetch() + model.build() + model.catchUp());
          store.digestMillis = (long) (1000 * model.verify() / Layouts.SHARDS);
        });
    long start = bench.now;
    bench.command(Action.START);
    Map<Long, Double> shown = new TreeMap<>();
    Map<Long, Double> done = new TreeMap<>();
    long took =
        bench.runUntil(
            () -> {
              bench
                  .stores
                  .values()
                  .forEach(store -> store.pace = pace.applyAsDouble(bench.now - start));
              shown.put(bench.now - start, bench.status().secondsLeft());
              done.put(bench.now - start, bench.status().progress());
              return bench.allAre(ShardState.MOVED);
            },
            (long) (5000 * total));
    double before = Double.MAX_VALUE;
    for (var moment : shown.entrySet()) {
      double left = (took - moment.getKey()) / 1e3;
      if (moment.getKey() >= took / 5 && left >= 5) {
        assertThat(moment.getValue())
            .as("at %d of %d ms", moment.getKey(), took)
            .isBetween(left / 2, 2 * left)
            .isLessThan(1.05 * before);
        before = moment.getValue();
        assertThat(done.get(moment.getKey()))
            .isCloseTo((double) moment.getKey() / took, within(0.2));
      }
    }
  }

  private PlanApi.Plan plan(int... shards) {
    return bench.controller.forecast(new PlanApi.Query(shards), bench.now);
  }
}
