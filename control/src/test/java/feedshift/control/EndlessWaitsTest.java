package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ControlApi.ShardStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wait for a node that is up but unfit has a way on, or says that it takes an operator. */
class EndlessWaitsTest {
  private static final List<Integer> ROW_NODES = List.of(ROW_A, ROW_B, ROW_C);

  private final Bench bench = new Bench();

  @Test
  void aListCopyThatCannotFitIsGivenUp() {
    ROW_NODES.forEach(node -> bench.store(node).sources = 0b010);
    bench.store(LIST).lackingShard = 1;
    bench.command(Action.START);
    assertThat(bench.runUntil(() -> bench.shard(1).state() == ShardState.MOVED, 60_000))
        .isBetween(29_000L, 32_000L);
  }

  @Test
  void aListCopyThatStandsStillIsReplaced() {
    bench.store(LIST).standsStill = true;
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aRowNodeThatStandsStillCanBeDrained() {
    move();
    bench.store(ROW_A).standsStill = true;
    int added = bench.addRowNode();
    bench.drain(ROW_A);
    bench.command(Action.REBALANCE);
    bench.runUntil(() -> bench.status().shards().stream().noneMatch(ShardStatus::relocating));
    assertThat(bench.shard(0).live()).containsExactly(LIST, added, ROW_B, ROW_C);
  }

  @Test
  void aRowNodeThatStandsStillKeepsNoRebuiltCopyBarred() {
    move();
    bench.store(ROW_A).standsStill = true;
    bench.restart(ROW_B);
    bench.run(500);
    bench.command(Action.FINISH);
    assertThat(
            bench.runUntil(
                () -> bench.shard(0).live().length == 2 && bench.allAre(ShardState.FINISHED)))
        .isLessThan(6000);
    assertThat(bench.shard(0).live()).containsExactly(ROW_B, ROW_C);
  }

  @Test
  void aCutoverThatWaitsForCopiesThatStandStillIsBlocked() {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
    List.of(ROW_A, ROW_B).forEach(node -> bench.store(node).standsStill = true);
    bench.command(Action.CUTOVER);
    bench.runUntil(() -> bench.shard(0).blocked());
    assertThat(bench.shard(0).detail()).contains("no events are applied on row-5, row-6");
    List.of(ROW_A, ROW_B).forEach(node -> bench.store(node).standsStill = false);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aBackfillThatFetchesNothingIsBlockedUnlessItIsPaused() {
    bench.command(Action.START);
    ROW_NODES.forEach(node -> bench.store(node).pace = 0);
    bench.command(Action.PAUSE);
    bench.run(100_000);
    bench.command(Action.RESUME);
    assertThat(bench.runUntil(() -> bench.shard(0).blocked(), 100_000)).isGreaterThan(50_000);
    assertThat(bench.shard(0).detail()).contains("no events are applied on row-5, row-6, row-7");
    ROW_NODES.forEach(node -> bench.store(node).pace = 1);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aBuildThatHangsIsBlockedAndALongOneIsNot() {
    ROW_NODES.forEach(node -> bench.store(node).replayMillis = 10_000);
    bench.command(Action.START);
    bench.run(7000);
    ROW_NODES.forEach(node -> bench.store(node).showsProgress = false);
    ROW_NODES.forEach(node -> bench.store(node).pace = 0.001);
    bench.run(200_000);
    assertThat(bench.shard(0).blocked()).isFalse();

    ROW_NODES.forEach(node -> bench.store(node).pace = 0);
    assertThat(bench.runUntil(() -> bench.shard(0).blocked(), 62_000)).isGreaterThan(50_000);
    assertThat(bench.shard(0).detail()).contains("no events are applied on row-5, row-6, row-7");
    ROW_NODES.forEach(node -> bench.store(node).pace = 1);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aRollbackWhoseBuildHangsIsBlocked() {
    move();
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    bench.command(Action.ROLLBACK);
    bench.run(800);
    bench.store(LIST).pace = 0;
    bench.runUntil(() -> bench.shard(0).blocked(), 62_000);
    assertThat(bench.shard(0).detail()).contains("no events are applied on list-4");
  }

  @Test
  void aDigestThatHangsIsBlockedAndALongOneIsNot() {
    bench.store(LIST).digestMillis = 1_000_000;
    bench.command(Action.START);
    bench.run(200_000);
    assertThat(bench.shard(0).blocked()).isFalse();

    bench.store(LIST).pace = 0;
    bench.runUntil(() -> bench.shard(0).blocked(), 52_000);
    assertThat(bench.shard(0).detail()).contains("the digest stands still on list-4");
  }

  @Test
  void rebuiltCopiesAreVerifiedWhileARollbackWaits() {
    move();
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    bench.frozen.add(LIST);
    bench.command(Action.ROLLBACK);
    bench.run(5000);
    for (int node : ROW_NODES) {
      bench.restart(node);
      bench.run(200);
      bench.store(node).damage(0);
      bench.run(5000);
      assertThat(bench.status().shards()).allMatch(shard -> shard.live().length == 3);
    }
    assertThat(bench.shard(1).detail()).contains("waiting for the list copy");
    bench.frozen.clear();
    bench.runUntil(ShardState.IDLE);
  }

  @Test
  void verifyComparesAfreshWhileAHeldRollbackWaits() {
    move();
    bench.frozen.add(LIST);
    bench.run(4000);
    bench.command(Action.ROLLBACK);
    bench.command(Action.START, false);
    bench.restart(ROW_C);
    bench.run(5000);
    assertThat(bench.shard(0).verifiedCut()).isPositive();

    long asked = bench.ledger.newest().number();
    bench.command(Action.VERIFY);
    assertThat(bench.shard(0).verifiedCut()).isZero();
    bench.runUntil(() -> bench.shard(0).verifiedCut() > asked);
  }

  private void move() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }
}
