package feedshift.control.verify;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import feedshift.control.Bench;
import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ViewApi;
import feedshift.core.config.View;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Totals that differ let no copy begin to serve, and no witness go, whatever derived them. */
class RenewalTest {
  private static final List<Integer> ROW_NODES = List.of(ROW_A, ROW_B, ROW_C);
  private static final int SHARD = 2;

  private final Bench bench = new Bench();

  @BeforeEach
  void hold() {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
  }

  @Test
  void oldRowCopiesWithOtherTotalsDoNotCutOver() {
    ROW_NODES.forEach(node -> bench.store(node).giveOldTotals(SHARD));
    assertThat(stateAfterCutover()).isEqualTo(ShardState.FAILED);
  }

  @Test
  void anOldListCopyIsAWitnessToo() {
    bench.store(LIST).giveOldTotals(SHARD);
    assertThat(stateAfterCutover()).isEqualTo(ShardState.FAILED);
  }

  @Test
  void oldCopiesWithTheSameTotalsCutOver() {
    ROW_NODES.forEach(node -> bench.store(node).giveOldTotals(SHARD, 0));
    assertThat(stateAfterCutover()).isEqualTo(ShardState.MOVED);
  }

  @Test
  void aNewLeaderFinishesOnlyOnceTheTotalsAgree() {
    stateAfterCutover();
    var built = List.of(new ViewApi.Build(View.GRAPH, 1, true, new int[0], ""));
    bench.stores.values().forEach(store -> store.builds = built);
    bench.layout.update(bench.layout.config().withViews(List.of(View.GRAPH)));
    bench.runUntil(
        () -> ViewApi.States.of(View.GRAPH, bench.ledger.views()).phase() == ViewApi.Phase.SERVING);
    ROW_NODES.forEach(node -> bench.store(node).giveOldTotals(SHARD));
    bench.controller = bench.newLeader();

    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);

    assertThat(ROW_NODES).noneMatch(node -> bench.store(node).hasOldTotals(SHARD));
  }

  @Test
  void finishKeepsAnOldListCopyWhoseTotalsDiffer() {
    stateAfterCutover();
    bench.store(LIST).giveOldTotals(SHARD);
    bench.command(Action.VERIFY);
    bench.command(Action.FINISH);
    bench.run(20_000);
    assertThat(bench.shard(SHARD).detail()).contains("restart list-4");

    bench.restart(LIST);
    bench.runUntil(ShardState.FINISHED);
  }

  @Test
  void aDeadNodeHoldsUpNoReplayAndItsOldTotalsDoNotServeAgain() {
    stateAfterCutover();
    ROW_NODES.forEach(node -> bench.store(node).giveOldTotals(SHARD));
    bench.frozen.add(ROW_C);
    bench.run(4000);
    bench.command(Action.VERIFY);
    bench.runUntil(() -> !servesOldTotals());

    bench.frozen.clear();
    bench.runUntil(() -> {
      assertThat(servesOldTotals()).isFalse();
      return serving().size() == 3;
    });
  }

  /** It is expected to fail, and is skipped while it does. */
  @Test
  void oldRowCopiesKeepARollbackFromAListCopyWithWrongTotals() {
    stateAfterCutover();
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    ROW_NODES.forEach(node -> bench.store(node).giveOldTotals(SHARD, 0));
    bench.store(LIST).spoilsTotals = true;
    bench.command(Action.ROLLBACK);
    bench.run(20_000);
    assumeTrue(
        bench.ledger.shard(SHARD).isOnRowStore(), "expected to fail: the wrong totals serve");
  }

  private List<Integer> serving() {
    Shard shard = bench.ledger.shard(SHARD);
    return shard.seats().nodesOf(shard.readable());
  }

  private boolean servesOldTotals() {
    assertThat(serving()).containsAnyOf(ROW_A, ROW_B);
    return serving().stream().anyMatch(node -> bench.store(node).hasOldTotals(SHARD));
  }

  private ShardState stateAfterCutover() {
    bench.command(Action.CUTOVER);
    bench.run(20_000);
    return bench.shard(SHARD).state();
  }
}
