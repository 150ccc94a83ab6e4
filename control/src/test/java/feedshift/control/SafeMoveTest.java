package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a start checks, and what stops the cutovers. */
class SafeMoveTest {
  private static final long MIB = 1 << 20;

  private final Bench bench = new Bench();

  @Test
  void startWaitsForANodeWithAFullDisk() {
    bench.store(ROW_B).freeDisk = MIB;
    startAfterReports();
    assertThat(bench.shard(0).detail()).contains("disk is short on row-6: 1 MiB free");
    bench.run(20_000);
    assertThat(bench.allAre(ShardState.BACKFILLING)).isTrue();
    assertThat(bench.store(ROW_A).holds(0)).isFalse();
    bench.command(Action.ROLLBACK);
    assertThat(bench.allAre(ShardState.IDLE)).isTrue();
  }

  @Test
  void diskIsJudgedByWhatTheListCopiesHold() {
    bench.store(LIST).copyBytes = 1352 * MIB;

    bench.store(ROW_B).freeDisk = 10_000 * MIB;
    startAfterReports();
    bench.run(3000);
    assertThat(bench.shard(0).detail())
        .isEqualTo("disk is short on row-6: 10000 MiB free, for about 10383 MiB more at the peak");
    assertThat(bench.store(ROW_B).holds(0)).isFalse();

    bench.store(ROW_B).freeDisk = 11_000 * MIB;
    bench.runUntil(() -> bench.store(ROW_B).holds(0));
    assertThat(bench.shard(0).detail()).doesNotContain("disk");
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void startNamesMissingReplicasAndWaitsForTwo() {
    bench.frozen.addAll(List.of(ROW_B, ROW_C));
    bench.run(1000);
    bench.command(Action.START);
    assertThat(bench.shard(0).detail()).isEqualTo("replicas are short: no word from row-6, row-7");
    bench.run(10_000);
    assertThat(bench.allAre(ShardState.BACKFILLING)).isTrue();
    bench.frozen.remove(ROW_B);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void startWaitsForLagButNotForEver() {
    bench.listMillisPerCut = 2000;
    bench.runUntil(() -> bench.status().lagMillis() > 4000);
    bench.command(Action.START);
    assertThat(bench.shard(0).detail()).contains("lag is high");
    assertThat(bench.runUntil(() -> bench.store(ROW_A).holds(0))).isBetween(9000L, 11_000L);
  }

  @ParameterizedTest
  @EnumSource(names = {"CUTOVER", "RESUME", "START"})
  void oneFailedShardStopsTheOthers(Action goOn) {
    bench.command(Action.START);
    bench.store(ROW_B).damage(5);
    bench.runUntil(() -> bench.shard(5).state() == ShardState.FAILED);
    bench.controller = bench.newLeader();
    bench.run(20_000);
    assertThat(bench.shardsOnRowStore()).isZero();
    assertThat(bench.shard(0).detail())
        .startsWith("cutovers have stopped")
        .contains("verification");
    bench.command(goOn);
    bench.runUntil(() -> bench.shardsOnRowStore() == (goOn == Action.START ? 8 : 7));
  }

  @Test
  void aMismatchOnAMovedShardStopsTheOthersToo() {
    startCanary();
    bench.store(ROW_B).damage(0);
    bench.command(Action.VERIFY);
    bench.runUntil(() -> bench.shard(0).detail().contains("differs"));
    long moved = bench.shardsOnRowStore();
    bench.run(20_000);
    assertThat(bench.shardsOnRowStore()).isEqualTo(moved).isLessThan(8);
  }

  private void startAfterReports() {
    bench.run(100);
    bench.command(Action.START);
  }

  private void startCanary() {
    bench.commands(new Command(Action.START, new int[] {0}, true, true, "test", 0));
    bench.runUntil(() -> bench.shardsOnRowStore() == 1);
    bench.command(Action.START);
  }
}
