package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static feedshift.control.Layouts.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.config.ClusterVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two slow row machines divide the builds of their shards. All nodes are on separate machines. */
class SplitBuildsTest {
  private static final List<Integer> ROW_NODES = List.of(ROW_A, ROW_B, ROW_C);
  private static final long FETCH_MILLIS = 20_000;
  private static final long REPLAY_MILLIS = 2 * FETCH_MILLIS;

  private final Bench bench = new Bench(Layouts.apart());

  @Test
  void twoMachinesAtHalfSpeedCostAMoveAtMostAFifth() {
    Bench even = new Bench(Layouts.apart());
    fetch(even, 1, 1);
    long usual = FETCH_MILLIS + even.runUntil(() -> even.allAre(ShardState.MOVED), REPLAY_MILLIS);

    fetch(bench, 0.5, 0.5);
    assertThat(FETCH_MILLIS + runUntilMoved()).isLessThan(usual * 6 / 5);
    assertThat(ROW_NODES).map(node -> bench.store(node).digests).containsExactly(8, 4, 4);
    assertThat(bench.status().shards()).allMatch(shard -> shard.unverified().length == 1);
  }

  @Test
  void theThirdCopiesThenComeFromSiblingsFiles() {
    split();
    runUntilMoved();
    bench.runUntil(() -> !bench.store(ROW_B).holds(1));
    bench.runUntil(() -> bench.store(ROW_B).holds(1));
    assertThat(bench.plan(1).borrowers()).containsExactly(ROW_B);
    assertThat(deferredOn(ROW_B)).isEmpty();
    bench.runUntil(this::isWhole, 3 * REPLAY_MILLIS);
  }

  @Test
  void thoseOfShardsThatCutOverFirstDoNotHoldTheOthersUp() {
    split();
    bench.runUntil(() -> bench.store(ROW_B).digests > 0);
    bench.slow.add(ROW_C);
    bench.runUntil(() -> bench.shardsOnRowStore() == SHARDS / 2);
    bench.run(500);
    assertThat(deferredOn(ROW_C)).hasSize(SHARDS / 2);
    bench.slow.clear();
    assertThat(runUntilMoved()).isLessThan(12_000);
    bench.runUntil(this::isWhole, 3 * REPLAY_MILLIS);
  }

  @Test
  void theSlowerOfTheTwoGetsFewerShards() {
    fetch(bench, 0.6, 0.25);
    bench.runUntil(() -> !deferredOn(ROW_C).isEmpty());
    assertThat(deferredOn(ROW_B)).hasSize(1);
    assertThat(deferredOn(ROW_C)).hasSize(7).doesNotContainAnyElementsOf(deferredOn(ROW_B));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 0.3", "0.9, 0.9", "0.6, 0.1"})
  void nothingIsDeferredWhereThatWouldGainLittle(double second, double third) {
    fetch(bench, second, third);
    assertNothingIsDeferred();
  }

  @Test
  void norBetweenSoundNodesThatBeginAFewSecondsLate() {
    fetch(bench, 0.01, 0.01);
    bench.run(4000);
    bench.store(ROW_B).pace = 1;
    bench.store(ROW_C).pace = 1;
    assertNothingIsDeferred();
  }

  @Test
  void norBesideANodeThatHasDiedInItsBuilds() {
    fetch(bench, 0.5, 1);
    bench.run(2500);
    bench.frozen.add(ROW_C);
    assertNothingIsDeferred();
  }

  @Test
  void norInAClusterThatIsBeingUpgraded() {
    bench.layout.startAt(ClusterVersion.V0_12_0);
    fetch(bench, 0.5, 0.5);
    assertNothingIsDeferred();
  }

  @ParameterizedTest
  @ValueSource(ints = {ROW_A, ROW_B})
  void theDeferredCopiesGoOnIfANodeDies(int dead) {
    split();
    bench.frozen.add(dead);
    assertThat(bench.runUntil(() -> deferredOn(ROW_C).isEmpty())).isLessThan(3500);
    runUntilMoved();
  }

  @Test
  void orAllButStops() {
    split();
    bench.store(ROW_B).pace = 0.01;
    runUntilMoved();
    assertThat(bench.status().shards()).allMatch(shard -> shard.unverified()[0] == ROW_B);
  }

  @Test
  void orFailsItsTrial() {
    split();
    bench.slow.add(ROW_B);
    runUntilMoved();
  }

  @Test
  void aNewLeaderWaitsForNoCopyThatStillThinksItIsDeferred() {
    split();
    bench.runUntil(() ->
        bench.shard(0).state() == ShardState.READY && bench.shard(1).state() == ShardState.READY);
    bench.controller = bench.newLeader();
    // Each of the two has 20 s of builds left, and then digests all of its shards.
    assertThat(runUntilMoved()).isLessThan(50_000);
  }

  @Test
  void aHoldHasAllCopiesBuilt() {
    split();
    bench.command(Action.START, false);
    bench.runUntil(
        () -> bench.status().shards().stream().allMatch(shard -> shard.unverified().length == 0),
        2 * REPLAY_MILLIS);
    assertThat(bench.shardsOnRowStore()).isZero();
  }

  @Test
  void theNextMoveAfterARollbackBeginsWithAllCopies() {
    split();
    bench.command(Action.ROLLBACK);
    bench.runUntil(ShardState.IDLE);
    fetch(bench, 1, 1);
    assertNothingIsDeferred();
  }

  private void assertNothingIsDeferred() {
    bench.runUntil(
        () -> {
          ROW_NODES.forEach(node -> assertThat(deferredOn(node)).isEmpty());
          return bench.allAre(ShardState.MOVED);
        },
        2 * REPLAY_MILLIS);
  }

  private void split() {
    fetch(bench, 0.5, 0.5);
    bench.runUntil(() -> !deferredOn(ROW_C).isEmpty());
    assertThat(deferredOn(ROW_A)).isEmpty();
    assertThat(deferredOn(ROW_B)).containsExactly(1, 3, 5, 7);
    assertThat(deferredOn(ROW_C)).containsExactly(0, 2, 4, 6);
  }

  /** Runs a large move to the end of its fetch, and then slows two of the machines down. */
  private static void fetch(Bench bench, double secondPace, double thirdPace) {
    bench.store(LIST).copyBytes = 1L << 28;
    for (int node : ROW_NODES) {
      bench.store(node).replayMillis = REPLAY_MILLIS;
      bench.store(node).digestMillis = 1000;
      bench.store(node).sharesItsCores = true;
      bench.store(node).pace = 1;
    }
    bench.run(500);
    bench.command(Action.START);
    bench.run(FETCH_MILLIS);
    bench.store(ROW_B).pace = secondPace;
    bench.store(ROW_C).pace = thirdPace;
  }

  private long runUntilMoved() {
    return bench.runUntil(() -> bench.allAre(ShardState.MOVED), 3 * REPLAY_MILLIS);
  }

  private List<Integer> deferredOn(int node) {
    var plan = bench.controller.plan(node, bench.now);
    return IntStream.range(0, SHARDS).filter(shard -> plan.of(shard).paused()).boxed().toList();
  }

  private boolean isWhole() {
    return bench.status().shards().stream().allMatch(shard -> shard.unverified().length == 0);
  }
}
