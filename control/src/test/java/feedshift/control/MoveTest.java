package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static feedshift.control.Layouts.allShards;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.AuditEntry;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.ShardGoal;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.config.Role;
import feedshift.core.sizing.ListBudget;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class MoveTest {
  private final Bench bench = new Bench();

  /** Drives every shard to a state. Rolling back is reached from finished, where it lasts. */
  private static Bench benchIn(ShardState state) {
    Bench bench = new Bench();
    switch (state) {
      case IDLE -> {}
      case BACKFILLING, VERIFYING, READY -> bench.command(Action.START, false);
      case MOVED -> bench.command(Action.START);
      case FINISHED -> {
        bench = benchIn(ShardState.MOVED);
        bench.command(Action.FINISH);
      }
      case ROLLING_BACK -> {
        bench = benchIn(ShardState.FINISHED);
        bench.command(Action.ROLLBACK);
      }
      case FAILED -> {
        bench.command(Action.START);
        Arrays.stream(allShards()).forEach(bench.store(ROW_B)::damage);
      }
    }
    bench.runUntil(state);
    return bench;
  }

  @Test
  void aCommandWithAVersionLeavesAloneWhatHasChangedSince() {
    for (Action action : EnumSet.complementOf(EnumSet.of(Action.REBALANCE))) {
      for (ShardState state : List.of(ShardState.IDLE, ShardState.READY, ShardState.MOVED)) {
        Bench steered = benchIn(state);
        long shown = steered.status().version();
        // The colleague's command is in the same record, so no check before that could see it.
        steered.commands(
            new Command(Action.PAUSE, new int[] {0}, true, true, "colleague", 0),
            new Command(action, new int[] {0}, true, true, "late", shown));
        assertThat(steered.status().audit().getLast().shards())
            .as("%s, %s", action, state)
            .isEmpty();
      }
    }

    long shown = bench.status().version();
    bench.commands(new Command(Action.START, new int[] {0}, false, true, "colleague", 0));
    bench.runUntil(() -> bench.shard(0).state() == ShardState.READY);
    bench.commands(new Command(Action.START, new int[] {0, 1}, true, true, "late", shown));
    bench.runUntil(() -> bench.shard(1).state() == ShardState.MOVED);
    assertThat(bench.shard(0).goal()).isEqualTo(ShardGoal.READY);
  }

  @Test
  void afterAnyCommandInAnyStateBothEndsCanBeReached() {
    for (ShardState state : ShardState.values()) {
      for (Action action : Action.values()) {
        Bench back = benchIn(state);
        back.command(action);
        back.command(action);
        back.command(Action.ROLLBACK);
        back.runUntil(ShardState.IDLE);
        assertThat(Role.servingIn(back.shard(0).epoch())).isEqualTo(Role.LIST);
        assertThat(back.store(LIST).serves(0)).isTrue();
        assertThat(back.store(ROW_A).holds(0)).isFalse();

        Bench on = benchIn(state);
        on.command(action);
        on.command(Action.RESUME);
        on.run(500);
        on.command(Action.START);
        on.command(Action.CUTOVER);
        on.runUntil(() -> on.allAre(ShardState.MOVED) || on.allAre(ShardState.FINISHED));
        on.command(Action.FINISH);
        on.runUntil(ShardState.FINISHED);
        assertThat(Role.servingIn(on.shard(0).epoch())).isEqualTo(Role.ROW);
        assertThat(on.store(LIST).holds(0)).isFalse();
      }
    }
  }

  @Test
  void cutsOverAndRollsBackInOneCut() {
    bench.command(Action.START);
    TreeSet<Long> onRow = new TreeSet<>();
    bench.runUntil(() -> {
      onRow.add(bench.ledger.shards().stream().filter(Shard::isOnRowStore).count());
      return bench.allAre(ShardState.MOVED);
    });
    assertThat(onRow).containsExactly(0L, 8L);
    assertThat(bench.shard(0).entries()).isEqualTo(77);

    bench.command(Action.ROLLBACK);
    assertThat(bench.runUntil(ShardState.IDLE)).isLessThan(1000);
    assertThat(bench.ledger.shards().stream().map(Shard::epochCut).distinct()).hasSize(1);
    assertThat(bench.status().visible().epochs()).containsOnly(3);
  }

  @Test
  void staleReadyIsNotTrusted() {
    Bench ready = benchIn(ShardState.READY);
    ready.frozen.addAll(List.of(ROW_A, ROW_B, ROW_C));
    ready.command(Action.CUTOVER);
    ready.run(5000);
    assertThat(ready.ledger.newest().epochs()).containsOnly(1);
    assertThat(ready.visible).isEqualTo(ready.ledger.newest().number());
    assertThat(ready.shard(0).detail()).contains("row-5");
    ready.frozen.clear();
    ready.runUntil(ShardState.MOVED);
  }

  @Test
  void rowStoreServesUntilTheListCopyIsRebuilt() {
    Bench back = benchIn(ShardState.ROLLING_BACK);
    back.frozen.add(LIST);
    back.run(5000);
    assertThat(back.allAre(ShardState.ROLLING_BACK)).isTrue();
    back.restart(LIST);
    back.frozen.clear();
    back.runUntil(() -> back.store(LIST).serves(0));
    assertThat(back.ledger.newest().epochs()).containsOnly(2);
    back.runUntil(ShardState.IDLE);
  }

  @Test
  void mismatchNamesTheNodeAndKeys() {
    assertThat(benchIn(ShardState.FAILED).shard(3).detail())
        .contains("the copy on row-6 differs", "keys 42");
  }

  @Test
  void oddCopyOfAServingShardIsReplayedAlone() {
    Bench done = benchIn(ShardState.FINISHED);
    done.store(ROW_C).damage(2);
    done.command(Action.VERIFY);
    done.runUntil(() -> !done.store(ROW_C).holds(2));
    assertThat(done.allAre(ShardState.FINISHED)).isTrue();
    assertThat(done.shard(2).live()).containsExactly(ROW_A, ROW_B);
    assertThat(done.shard(2).detail()).contains("row-7");
    done.runUntil(() -> done.shard(2).detail().isEmpty());
    assertThat(done.shard(2).live()).containsExactly(ROW_A, ROW_B, ROW_C);
  }

  @Test
  void aCopyThatMissedVerificationIsNotReadUntilItHasPassed() {
    bench.frozen.add(ROW_C);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.frozen.clear();
    bench.runUntil(() -> bench.store(ROW_C).serves(0));
    assertThat(barred(bench, 0)).containsExactly(ROW_C);
    assertThat(bench.shard(0).live()).doesNotContain(ROW_C);

    bench.runUntil(() -> barred(bench, 0).length == 0);
    assertThat(bench.shard(0).live()).contains(ROW_C);
  }

  @Test
  void aRebuiltCopyIsComparedBeforeItIsReadEvenDuringAPause() {
    Bench done = benchIn(ShardState.FINISHED);
    done.command(Action.PAUSE);
    done.restart(ROW_C);
    done.run(200);
    done.store(ROW_C).damage(2);
    done.runUntil(() -> {
      assertThat(done.shard(2).live()).doesNotContain(ROW_C);
      return done.shard(2).mismatch().contains("row-7");
    });
    done.command(Action.RESUME);
    done.runUntil(() -> done.shard(2).live().length == 3);
  }

  @Test
  void aMismatchKeepsTheListCopy() {
    Bench moved = benchIn(ShardState.MOVED);
    List.of(ROW_A, ROW_B, ROW_C).forEach(node -> moved.store(node).spoiledShard = 2);
    moved.command(Action.VERIFY);
    moved.command(Action.FINISH);
    moved.run(5000);

    assertThat(moved.shard(1).state()).isEqualTo(ShardState.FINISHED);
    assertThat(moved.shard(2).state()).isEqualTo(ShardState.MOVED);
    assertThat(moved.shard(2).mismatch()).contains("differs");
    assertThat(moved.store(LIST).serves(2)).isTrue();
  }

  @Test
  void copiesThatDifferOneAgainstOneAreNotReadUntilAThirdDecides() {
    Bench done = benchIn(ShardState.FINISHED);
    done.frozen.add(ROW_C);
    done.run(4000);
    done.store(ROW_A).damage(2);
    done.command(Action.VERIFY);
    done.run(2000);
    assertThat(barred(done, 2)).containsExactly(ROW_A, ROW_B);

    done.frozen.clear();
    done.runUntil(() -> !done.store(ROW_A).holds(2));
    done.runUntil(() -> done.shard(2).mismatch().isEmpty());
    assertThat(done.shard(2).live()).containsExactly(ROW_A, ROW_B, ROW_C);
  }

  /** Gives the list node 4 GiB, and returns a hundredth of each shard's room. */
  private long sizeListNode() {
    bench.store(LIST).heapBytes = 4L << 30;
    return new ListBudget(4L << 30).roomBytes() / 100 / Layouts.SHARDS;
  }

  @Test
  void aFullListStoreRefusesGrowthUntilTheMoveMakesRoom() {
    FakeStore list = bench.store(LIST);
    long percent = sizeListNode();
    list.copyBytes = 99 * percent;
    bench.run(500);
    assertThat(bench.controller.flow().listMemory().warning()).contains("nearly full");
    assertThat(bench.status().gate().noRoom()).isEmpty();

    list.copyBytes = 101 * percent;
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).contains("list store is full", "migrate start");
    assertThat(bench.status().lists().fullness()).isBetween(1.0, 1.02);

    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).isEmpty();

    list.copyBytes = 110 * percent;
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).isEmpty();

    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).isEmpty();
  }

  @Test
  void aWarningComesBeforeTheWayBackIsGivenUp() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.store(LIST).copyBytes = 90 * sizeListNode();
    bench.run(500);
    assertThat(bench.controller.flow().listMemory().warning()).contains("a rollback needs");
    assertThat(bench.status().lists().keptFullness()).isBetween(0.89, 0.9);
    assertThat(bench.status().lists().givenUp()).isEmpty();

    bench.store(LIST).lackingShard = 1;
    bench.run(500);
    assertThat(bench.status().lists().givenUp()).containsExactly(1);
  }

  @Test
  void roomThatANodeKeepsForTheOtherSideCountsAsTaken() {
    FakeStore list = bench.store(LIST);
    long percent = sizeListNode();
    list.copyBytes = 70 * percent;
    list.expectedBytes = 99 * percent;
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).isEmpty();

    list.expectedBytes = 101 * percent;
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).contains("keeps room for what the other");

    list.expectedBytes = list.copyBytes;
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).isEmpty();
  }

  @Test
  void aRollbackThatDoesNotFitWaitsWholeAndRefusesNoWrite() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);

    bench.store(LIST).lackingShard = 1;
    bench.command(Action.ROLLBACK);
    bench.run(5000);
    assertThat(bench.status().shards()).allMatch(shard -> shard.epoch() == 2);
    assertThat(bench.status().shards().get(1).detail()).contains("memory is short");
    assertThat(bench.status().gate().noRoom()).isEmpty();

    bench.store(LIST).lackingShard = -1;
    bench.runUntil(ShardState.IDLE);
  }

  private static int[] barred(Bench bench, int shard) {
    return bench.plan(shard).barred();
  }

  @Test
  void deadRowNodeDoesNotBlockAndIsVerifiedWhenItReturns() {
    bench.frozen.add(ROW_C);
    bench.command(Action.START);
    assertThat(bench.runUntil(ShardState.READY)).isLessThan(4000);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(8500);
    bench.frozen.clear();
    bench.runUntil(() -> bench.ledger.shard(0).check().verified() == 0b1111);
  }

  @Test
  void withoutATrialADeadRowNodeCostsOnlyTheTimeToMissIt() {
    bench.callsPerStep = 0;
    bench.run(10_000);
    bench.frozen.add(ROW_C);
    bench.command(Action.START);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(4000);
  }

  @Test
  void underLightTrafficADeadRowNodeAddsNothingToTheTrial() {
    bench.callsPerStep = 20;
    bench.frozen.add(ROW_C);
    bench.command(Action.START);
    assertThat(bench.runUntil(ShardState.READY)).isLessThan(4000);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(3500);
  }

  @Test
  void deadListNodeIsReplacedAtOnceUnlessTheOperatorHolds() {
    Bench ready = benchIn(ShardState.READY);
    ready.frozen.addAll(List.of(LIST, ROW_A, ROW_B));
    ready.run(4000);
    assertThat(ready.allAre(ShardState.READY)).isTrue();
    ready.command(Action.CUTOVER);
    assertThat(ready.runUntil(ShardState.MOVED)).isLessThan(200);
  }

  @Test
  void copyThatRestartsDuringVerificationGetsANewCut() {
    Bench verifying = new Bench();
    verifying.store(LIST).holdsDigests = true;
    verifying.command(Action.START, false);
    verifying.runUntil(ShardState.VERIFYING);
    verifying.runUntil(() -> verifying.ledger.shard(0).check().cut() > 0);
    verifying.restart(LIST);
    assertThat(verifying.runUntil(ShardState.READY)).isGreaterThan(1000);
    assertThat(verifying.ledger.shard(0).check().verified()).isEqualTo(0b1111);
  }

  @Test
  void pauseStopsTheMove() {
    bench.command(Action.START);
    bench.command(Action.PAUSE);
    bench.run(5000);
    assertThat(bench.allAre(ShardState.BACKFILLING)).isTrue();
    assertThat(bench.store(ROW_A).serves(0)).isFalse();
    bench.command(Action.RESUME);
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void cutoverCallsOffARollbackThatWaitsForAStoppedListNode() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    bench.frozen.add(Layouts.LIST);
    bench.command(Action.ROLLBACK);
    bench.run(5000);
    assertThat(bench.allAre(ShardState.ROLLING_BACK)).isTrue();

    bench.command(Action.CUTOVER);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(ShardState.FINISHED);
    assertThat(bench.shard(0).epoch()).isEqualTo(2);
    assertThat(bench.shard(0).holders()).doesNotContain(Layouts.LIST);
  }

  @Test
  void aFinishThatAPauseHoldsUpSaysSo() {
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.PAUSE);
    bench.command(Action.FINISH);
    assertThat(bench.shard(0).detail()).isEqualTo("finish waits for resume");
  }

  @Test
  void theAuditTrailNamesOnlyTheShardsThatACommandChanged() {
    bench.command(Action.FINISH);
    bench.command(Action.START, false);
    assertThat(bench.status().audit())
        .extracting(entry -> entry.shards().length)
        .containsExactly(0, Layouts.SHARDS);
  }

  @Test
  void keepsTheLastFiftyCommands() {
    for (int i = 0; i < 60; i++) {
      bench.command(Action.RESUME);
    }
    bench.command(Action.PAUSE);
    assertThat(bench.status().audit())
        .hasSize(50)
        .last()
        .extracting(AuditEntry::action)
        .isEqualTo(Action.PAUSE);
  }
}
