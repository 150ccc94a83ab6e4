package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback frees the row copies only once a list copy is live. */
class OnlyLiveCopiesTest {
  private final Bench bench = new Bench();

  /** At 0, control still takes the dead node's copies for live. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void theyAreKeptUntilTheListNodeHasReturnedAndReplayed(int deadMillis) {
    hold();
    bench.frozen.add(LIST);
    bench.run(deadMillis);
    bench.command(Action.ROLLBACK);
    assertRowCopiesAreKept();
    assertThat(bench.shard(0).blocked()).isTrue();
    assertThat(bench.shard(0).detail()).contains("list-4", "cutover lets them serve");

    bench.restart(LIST);
    bench.store(LIST).replayMillis = 15_000;
    bench.frozen.clear();
    assertRowCopiesAreKept();
    bench.runUntil(ShardState.IDLE);
    bench.run(500);
    assertThat(bench.store(LIST).digests).as("the replay is compared").isEqualTo(Layouts.SHARDS);
    assertThat(bench.shard(0).holders()).containsExactly(LIST);
  }

  @ParameterizedTest
  @EnumSource(names = {"CUTOVER", "START"})
  void theyTakeOverIfTheRollbackIsCalledOff(Action action) {
    hold();
    bench.frozen.add(LIST);
    bench.command(Action.ROLLBACK);
    assertRowCopiesAreKept();
    bench.controller = bench.newLeader();
    bench.command(action);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(5000);
  }

  @Test
  void theyAreKeptIfTheListNodeDiesAsItGetsTheShardsBack() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.ROLLBACK);
    bench.frozen.add(LIST);
    bench.runUntil(() -> bench.shardsOnRowStore() == 0);
    assertRowCopiesAreKept();
    bench.command(Action.CUTOVER);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void unfinishedReplaysAreFreedAtOnce() {
    List.of(ROW_A, ROW_B, ROW_C).forEach(node -> bench.store(node).replayMillis = 60_000);
    bench.command(Action.START);
    bench.run(2000);
    bench.frozen.add(LIST);
    bench.command(Action.ROLLBACK);
    assertThat(bench.shard(0).holders()).containsExactly(LIST);
  }

  private void hold() {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
  }

  private void assertRowCopiesAreKept() {
    long end = bench.now + 10_000;
    bench.runUntil(() -> {
      assertThat(bench.allAre(ShardState.ROLLING_BACK)).isTrue();
      assertThat(bench.status().shards())
          .allSatisfy(shard -> assertThat(shard.live()).contains(ROW_A, ROW_B, ROW_C));
      return bench.now >= end;
    });
  }
}
