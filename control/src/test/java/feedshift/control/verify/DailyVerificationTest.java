package feedshift.control.verify;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.Bench;
import feedshift.control.Layouts;
import feedshift.control.ledger.Checkpoint;
import feedshift.control.ledger.ControlState;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.config.Dc;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy can go wrong after any verification, so each shard is verified again once a day. */
class DailyVerificationTest {
  private static final long TURN_MILLIS = DailyVerification.PERIOD.toMillis() / SHARDS;
  private static final int SHARD = SHARDS - 1;

  private final Bench bench = new Bench();

  @Test
  void aCopyThatGoesWrongIsMendedWithinADayThoughEveryTurnHasANewLeader() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    bench.store(ROW_A).damage(SHARD);
    for (int turn = 0; turn < SHARDS; turn++) {
      assertThat(bench.store(ROW_A).isWrong(SHARD)).isTrue();
      List<Long> before = verifiedCuts();
      bench.controller = bench.newLeader();
      passATurn();
      List<Long> after = verifiedCuts();
      for (int number = 0; number < SHARDS; number++) {
        assertThat(after.get(number) > before.get(number)).isEqualTo(number == turn);
      }
    }
    assertThat(bench.store(ROW_A).isWrong(SHARD)).isFalse();
    assertThat(bench.shard(SHARD).live()).hasSize(3);
  }

  @Test
  void itFindsAWrongListCopyThatServesAHeldShard() {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
    bench.store(LIST).damage(0);
    bench.wallOffset += TURN_MILLIS;
    bench.runUntil(() -> bench.shard(0).mismatch().contains("list-4"));
    bench.runUntil(ShardState.READY);
    assertThat(bench.store(LIST).isWrong(0)).isFalse();
  }

  @Test
  void itIsThrottledThoughTheMoveWasNot() {
    bench.commands(new Command(Action.START, Layouts.allShards(), true, false, "test", 0));
    bench.runUntil(ShardState.MOVED);
    bench.wallOffset += TURN_MILLIS;
    bench.runUntil(() -> bench.shard(0).verifying());
    assertThat(bench.ledger.shard(0).wish().throttled()).isTrue();
  }

  @Test
  void aShardThatCannotBeComparedHoldsUpNoOther() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    List<Long> before = verifiedCuts();
    bench.frozen.addAll(List.of(ROW_A, ROW_B));
    bench.run(5000);
    passATurn();
    assertThat(bench.status().shards()).noneMatch(ShardStatus::verifying);
    bench.frozen.clear();
    bench.run(1000);
    passATurn();
    assertThat(verifiedCuts().get(1)).isGreaterThan(before.get(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missedTurnsAreMadeUpOneAtATimeAlsoByANewLeader(boolean wasPaused) {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
    bench.command(wasPaused ? Action.PAUSE : Action.CUTOVER);
    if (!wasPaused) {
      bench.runUntil(ShardState.MOVED);
      bench.frozen.addAll(List.of(ROW_A, ROW_B));
    }
    bench.run(5000);
    List<Long> before = verifiedCuts();
    passATurn();
    passATurn();
    assertThat(verifiedCuts()).isEqualTo(before);
    assertACheckpointKeepsTheTurn();

    bench.controller = bench.newLeader();
    bench.stores.values().forEach(store -> store.digestMillis = 300);
    bench.frozen.clear();
    if (wasPaused) {
      bench.command(Action.RESUME);
    }
    bench.runUntil(() -> {
      assertThat(bench.status().shards().stream().filter(ShardStatus::verifying))
          .hasSizeLessThan(2);
      return verifiedCuts().get(0) > before.get(0) && verifiedCuts().get(1) > before.get(1);
    });
    List<Long> after = verifiedCuts();
    bench.run(5000);
    assertThat(verifiedCuts()).isEqualTo(after);
  }

  @Test
  void aClockThatWasAYearAheadDelaysNoTurn() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.wallOffset = 365 * DailyVerification.PERIOD.toMillis();
    bench.run(5000);
    bench.wallOffset = 0;
    bench.run(100);
    long before = verifiedCuts().get(1);
    passATurn();
    assertThat(verifiedCuts().get(1)).isGreaterThan(before);
  }

  @Test
  void aCheckpointKeepsTheTurn() {
    passATurn();
    assertACheckpointKeepsTheTurn();
  }

  private void assertACheckpointKeepsTheTurn() {
    Checkpoint read = Checkpoint.CODEC.decode(Checkpoint.CODEC.encode(bench.ledger.checkpoint(1)));
    assertThat(new ControlState(bench.layout, Dc.EAST, read).verifyTurn())
        .isNotNull()
        .isEqualTo(bench.ledger.verifyTurn());
  }

  private void passATurn() {
    bench.wallOffset += TURN_MILLIS;
    bench.run(5000);
  }

  private List<Long> verifiedCuts() {
    return bench.status().shards().stream().map(ShardStatus::verifiedCut).toList();
  }
}
