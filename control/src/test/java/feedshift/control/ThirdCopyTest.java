package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static feedshift.control.Layouts.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard cuts over on two row copies, and the third follows. All nodes are on one machine. */
class ThirdCopyTest {
  private static final List<Integer> ROW_NODES = List.of(ROW_A, ROW_B, ROW_C);
  private static final long REPLAY_MILLIS = 60_000;
  private static final int SHARD = 2;

  private final Bench bench = new Bench();

  @Test
  void aStarvedRowNodeCostsAMoveAtMostATenth() {
    Bench even = new Bench();
    for (Bench each : List.of(even, bench)) {
      each.stores.values().forEach(store -> store.replayMillis = REPLAY_MILLIS);
      each.stores.values().forEach(store -> store.digestMillis = 1500);
      each.command(Action.START);
    }
    bench.store(ROW_C).pace = 0.5;
    long usual = even.runUntil(() -> even.allAre(ShardState.MOVED), 2 * REPLAY_MILLIS);
    assertThat(bench.runUntil(() -> bench.allAre(ShardState.MOVED), 2 * REPLAY_MILLIS))
        .isLessThan(usual * 11 / 10);
    assertThat(bench.shard(SHARD).unverified()).containsExactly(ROW_C);
  }

  @Test
  void finishWaitsForIt() {
    moveWithoutTheThird();
    bench.command(Action.FINISH);
    bench.run(10_000);
    assertThat(bench.shard(SHARD).detail()).contains("finish waits", "row-7");
    assertThat(bench.shard(SHARD).blocked()).isFalse();
    bench.runUntil(
        () -> {
          assertThat(bench.store(LIST).holds(SHARD) || isWhole()).isTrue();
          return bench.allAre(ShardState.FINISHED);
        },
        REPLAY_MILLIS);
  }

  @Test
  void aMoveEndsBesideADeadNodeAndFinishNamesIt() {
    bench.frozen.add(ROW_C);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.run(REPLAY_MILLIS);
    assertThat(bench.allAre(ShardState.MOVED)).isTrue();
    assertThat(bench.shard(SHARD).blocked()).isTrue();
    bench.addRowNode();
    bench.drain(ROW_C);
    bench.command(Action.REBALANCE);
    bench.runUntil(ShardState.FINISHED);
  }

  @Test
  void aCopyThatCatchesUpDuringAVerificationIsComparedAtALaterCut() {
    bench.store(ROW_C).replayMillis = 10_000;
    bench.store(LIST).digestMillis = 2000;
    bench.command(Action.START);
    bench.run(9000);
    long first = bench.ledger.shard(SHARD).check().cut();
    assertThat(first).isPositive();
    bench.runUntil(this::isWhole, REPLAY_MILLIS);
    assertThat(bench.shard(SHARD).verifiedCut()).isGreaterThan(first);
    assertThat(bench.store(ROW_C).digests).isEqualTo(SHARDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {LIST, ROW_C})
  void ifItDiffersFromItsWitnessAllCopiesAreCompared(int wrong) {
    moveWithoutTheThird();
    int digests = bench.store(ROW_A).digests;
    bench.store(wrong).damage(SHARD);
    bench.runUntil(
        () -> {
          assertThat(bench.shard(SHARD).live()).contains(ROW_A, ROW_B).doesNotContain(ROW_C);
          return bench.store(ROW_A).digests > digests;
        },
        REPLAY_MILLIS);
    String name = bench.layout.nameOf(wrong);
    bench.runUntil(() -> bench.shard(SHARD).mismatch().contains(name + " differs"));
    bench.runUntil(() -> !bench.store(wrong).isWrong(SHARD) && isWhole(), 2 * REPLAY_MILLIS);
  }

  @Test
  void anOperatorsVerificationIsNeverANarrowOne() {
    awaitTheThirdsVerification();
    bench.store(ROW_A).damage(SHARD);
    bench.command(Action.VERIFY);
    bench.store(ROW_C).holdsDigests = false;
    bench.runUntil(() -> bench.shard(SHARD).mismatch().contains("copy on row-5 differs"));
  }

  @Test
  void aNewLeaderDoesNotWaitForCopiesThatWereExcused() {
    awaitTheThirdsVerification();
    bench.controller = bench.newLeader();
    bench.store(ROW_C).holdsDigests = false;
    bench.runUntil(this::isWhole);
  }

  @Test
  void itsSiblingsStandInForALostWitness() {
    awaitTheThirdsVerification();
    bench.frozen.add(LIST);
    bench.run(4000);
    bench.store(ROW_C).holdsDigests = false;
    bench.runUntil(this::isWhole);
  }

  @Test
  void theCopiesThatItsVerificationWentWithoutTakePartInASecondMove() {
    moveWithoutTheThird();
    bench.command(Action.FINISH);
    bench.runUntil(() -> bench.allAre(ShardState.FINISHED), 2 * REPLAY_MILLIS);
    List<Node> nodes = new ArrayList<>(bench.layout.config().nodes());
    List<String> target = List.of("row-16", "row-17", "row-18");
    target.forEach(name -> nodes.add(Node.unplaced(name, Dc.EAST, List.of(Role.ROW), 1, 1)));
    var store = new ClusterConfig.Reshard(Sharding.unsplit(SHARDS), target);
    bench.layout.update(bench.layout.config().withNodes(nodes).withReshards(List.of(store)));
    List.of(16, 17, 18).forEach(bench::restart);
    bench.runUntil(() -> bench.status().rowStore() == 1);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aLargeMoveBuildsItAfterTheCutover() {
    startLargeMove(true);
    bench.runUntil(
        () -> {
          assertThat(bench.store(ROW_C).holds(SHARD) && bench.shardsOnRowStore() == 0).isFalse();
          return bench.allAre(ShardState.MOVED);
        },
        2 * REPLAY_MILLIS);
    bench.run(500);
    assertThat(bench.plan(SHARD).borrowers()).containsExactly(ROW_C);
    bench.runUntil(this::isWhole, 2 * REPLAY_MILLIS);
  }

  @Test
  void aNodeThatIsStarvedAtTheStartGetsTheThirdCopy() {
    bench.store(ROW_A).isStarved = true;
    bench.store(ROW_A).pace = 0.5;
    startLargeMove(true);
    bench.runUntil(() -> bench.allAre(ShardState.MOVED), REPLAY_MILLIS * 115 / 100);
    assertThat(bench.shard(SHARD).unverified()).containsExactly(ROW_A);
  }

  @Test
  void twoThatAreStarvedBuildHalfOfTheShardsEach() {
    List.of(ROW_A, ROW_B).forEach(node -> bench.store(node).isStarved = true);
    startLargeMove(true);
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(bench.plan(shard).holders())
          .containsExactly(LIST, shard % 2 == 0 ? ROW_A : ROW_B, ROW_C);
    }
    bench.runUntil(this::isWhole, 3 * REPLAY_MILLIS);
  }

  @Test
  void aHeldMoveBuildsAllAtOnce() {
    startLargeMove(false);
    assertThat(bench.store(ROW_C).holds(SHARD)).isTrue();
  }

  @Test
  void soDoesAClusterThatIsBeingUpgraded() {
    bench.layout.startAt(ClusterVersion.V0_10_0);
    startLargeMove(true);
    assertThat(bench.store(ROW_C).holds(SHARD)).isTrue();
    bench.store(ROW_C).pace = 0.5;
    bench.runUntil(
        () -> {
          assertThat(bench.plan(SHARD).excused()).isEmpty();
          return isWhole();
        },
        3 * REPLAY_MILLIS);
  }

  @Test
  void itIsBuiltAtOnceIfOneOfTheFirstDies() {
    startLargeMove(true);
    bench.frozen.add(ROW_A);
    assertThat(bench.runUntil(() -> bench.store(ROW_C).holds(SHARD))).isLessThan(3500);
    bench.runUntil(() -> bench.allAre(ShardState.MOVED), 2 * REPLAY_MILLIS);
  }

  @Test
  void alsoIfARebalanceHasComeBetween() {
    startLargeMove(true);
    bench.addRowNode();
    bench.command(Action.REBALANCE);
    assertThat(bench.status().shards()).anyMatch(ShardStatus::relocating);
    bench.frozen.add(ROW_A);
    bench.runUntil(() -> bench.allAre(ShardState.MOVED), 2 * REPLAY_MILLIS);
  }

  @Test
  void aRebalanceReplacesTwoDeadNodesInMidBackfill() {
    startLargeMove(true);
    for (int dead : List.of(ROW_A, ROW_B)) {
      bench.frozen.add(dead);
      bench.addRowNode();
      bench.drain(dead);
    }
    bench.command(Action.REBALANCE);
    bench.runUntil(this::isWhole, 2 * REPLAY_MILLIS);
  }

  @Test
  void orIsStarved() {
    startLargeMove(true);
    bench.store(ROW_A).pace = 0.1;
    bench.runUntil(() -> bench.allAre(ShardState.MOVED), REPLAY_MILLIS * 3 / 2);
  }

  private void startLargeMove(boolean cutover) {
    bench.store(LIST).copyBytes = 1L << 28;
    ROW_NODES.forEach(node -> bench.store(node).replayMillis = REPLAY_MILLIS);
    bench.run(500);
    bench.command(Action.START, cutover);
    bench.run(500);
  }

  private void moveWithoutTheThird() {
    bench.store(ROW_C).replayMillis = REPLAY_MILLIS;
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }

  private void awaitTheThirdsVerification() {
    moveWithoutTheThird();
    bench.store(ROW_C).holdsDigests = true;
    bench.runUntil(() -> bench.shard(SHARD).verifying(), REPLAY_MILLIS);
    bench.run(500);
    assertThat(bench.plan(SHARD).excused()).containsExactly(ROW_A, ROW_B);
  }

  private boolean isWhole() {
    return bench.status().shards().stream()
        .allMatch(shard -> shard.epoch() == 2 && shard.unverified().length == 0);
  }
}
