package feedshift.control.move;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.Bench;
import feedshift.control.Layouts;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.Shadowing;
import feedshift.core.api.ControlApi.ShardGoal;
import feedshift.core.api.ControlApi.ShardState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard cuts over only onto copies that have carried its reads as shadows. */
class ShadowTrafficCheckTest {
  private final Bench bench = new Bench();

  @ParameterizedTest
  @CsvSource({"20, 2500", "100, 5750"})
  void theShareIsSmallDuringAHoldAndRisesBeforeTheCutover(int callsPerStep, long millis) {
    bench.callsPerStep = callsPerStep;
    hold();
    bench.run(5000);
    assertThat(shadowing().nodes()).containsExactly(ROW_A, ROW_B, ROW_C);
    Set<Integer> eighths = new LinkedHashSet<>(List.of(shadowing().eighths()));
    bench.command(Action.CUTOVER);
    long took =
        bench.runUntil(() -> {
          if (bench.shardsOnRowStore() == 0) {
            eighths.add(shadowing().eighths());
          }
          return bench.shardsOnRowStore() > 0;
        });
    assertThat(eighths).containsExactly(1, 2, 4, 8);
    assertThat(took).isBetween(millis - 500, millis + 500);
    bench.runUntil(ShardState.MOVED);
    assertThat(bench.shard(0).shadowing()).isNull();
  }

  @Test
  void theTrialRunsWhileTheListCopyIsStillDigested() {
    bench.store(LIST).holdsDigests = true;
    bench.command(Action.START);
    bench.run(11_000);
    bench.store(LIST).holdsDigests = false;
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(600);
  }

  @Test
  void theShareRisesAndIsJudgedBesideTheDigests() {
    List.of(ROW_A, ROW_B, ROW_C).forEach(row -> bench.store(row).digestMillis = 4000);
    List.of(ROW_A, ROW_B, ROW_C).forEach(row -> bench.store(row).replayMillis = 5000);
    bench.command(Action.START);
    bench.run(4000);
    assertThat(bench.shard(0).shadowing()).as("during the replays").isNull();

    bench.runUntil(() -> bench.allAre(ShardState.READY), 60_000);
    assertThat(shadowing().eighths()).isEqualTo(8);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(600);
  }

  @ParameterizedTest
  @ValueSource(longs = {6000, 21_000})
  void digestsThatAllEndTogetherHideTheRiseAndAreNotRepeated(long millis) {
    digestAllAtOnce(millis);
    bench.command(Action.START);

    bench.runUntil(ShardState.READY);
    assertThat(shadowing().eighths()).isEqualTo(8);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(600);
    assertThat(bench.store(ROW_A).digests).isEqualTo(Layouts.SHARDS);
  }

  @Test
  void copiesThatAreSlowBesideTheirDigestsAreJudgedAfterThem() {
    digestAllAtOnce(21_000);
    bench.rowCallMicros = 70_000;
    bench.command(Action.START);
    bench.runUntil(ShardState.READY);
    bench.rowCallMicros = 1000;
    assertThat(bench.runUntil(ShardState.MOVED)).isBetween(1500L, 2500L);
  }

  @Test
  void twoCopiesAreTriedWithTheLoadOfAThirdThatIsLeftBehind() {
    digestAllAtOnce(21_000);
    bench.store(ROW_C).holdsDigests = true;
    bench.command(Action.START);
    bench.runUntil(() -> bench.shard(0).shadowing() != null && shadowing().avoided().length > 0);
    assertThat(bench.runUntil(() -> bench.shardsOnRowStore() > 0)).isGreaterThan(1400);
  }

  @Test
  void aSlowCopyThatWasTriedBesideItsDigestsGetsNoSecondWarmUp() {
    digestAllAtOnce(21_000);
    bench.slow.add(ROW_C);
    bench.command(Action.START);
    bench.runUntil(() -> bench.allAre(ShardState.READY), 60_000);

    assertThat(bench.runUntil(ShardState.MOVED)).isBetween(2500L, 3500L);
    assertThat(shadowing().avoided()).containsExactly(ROW_C);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 600})
  void aStoreThatCannotCarryTheFullLoadGetsNoShard(int reportDelayMillis) {
    bench.shadowCapacity = 5;
    bench.reportDelayMillis = reportDelayMillis;
    bench.command(Action.START);
    bench.run(20_000);
    assertThat(bench.shard(0).detail()).contains("shadow reads are much slower", "row-5");
    bench.runUntil(() -> bench.shard(0).goal() == ShardGoal.STOPPED);
    assertThat(bench.ledger.newest().epochs()).containsOnly(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"CUTOVER", "RESUME"})
  void aSlowRowStoreStopsTheCutoversUntilTheOperatorInsists(Action goOn) {
    stopForLatency();
    bench.controller = bench.newLeader();
    bench.run(1000);
    bench.command(Action.START);
    bench.run(20_000);
    assertThat(bench.shard(7).detail()).startsWith("cutovers have stopped").contains("slower");
    bench.command(goOn);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(2000);
  }

  @Test
  void aStopGivesWayWhenTheListStoreIsLost() {
    stopForLatency();
    bench.frozen.add(LIST);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(5000);
  }

  @Test
  void slownessThatPassesOnlyHoldsTheCutovers() {
    bench.rowCallMicros = 70_000;
    bench.command(Action.START);
    bench.run(15_000);
    assertThat(bench.shard(7).detail()).startsWith("cutover is held");
    bench.rowCallMicros = 1000;
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadNodeNeitherStopsTheCutoversNorExcusesSlowness(boolean passes) {
    bench.frozen.add(ROW_C);
    bench.rowCallMicros = 70_000;
    bench.command(Action.START);
    bench.run(20_000);
    assertThat(bench.shard(7).detail()).startsWith("cutover is held").contains("row-5, row-6");
    if (passes) {
      bench.rowCallMicros = 1000;
      assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(2000);
    } else {
      bench.runUntil(() -> bench.shard(7).goal() == ShardGoal.STOPPED);
      assertThat(bench.ledger.newest().epochs()).containsOnly(1);
    }
  }

  @Test
  void machinesThatOftenStallBrieflyOnlyDelayTheCutovers() {
    hold();
    bench.command(Action.CUTOVER);
    long took =
        bench.runUntil(() -> {
          bench.rowCallMicros = bench.now % 200 == 0 ? 100_000 : 5000;
          return bench.allAre(ShardState.MOVED);
        });
    assertThat(took).isBetween(11_000L, 13_000L);
  }

  @Test
  void oneSlowNodeIsAvoidedUntilItsShadowReadsAreQuick() {
    bench.slow.add(ROW_C);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.run(10_000);
    assertThat(shadowing().avoided()).containsExactly(ROW_C);
    assertThat(shadowing().nodes()).containsExactly(ROW_C);
    bench.slow.clear();
    assertThat(bench.runUntil(() -> bench.shard(0).shadowing() == null)).isLessThan(2000);
  }

  @Test
  void aCopyThatMissedTheVerificationTakesNoneOfTheOthersLoad() {
    bench.store(ROW_C).holdsDigests = true;
    bench.rowCallMicros = 70_000;
    bench.command(Action.START);
    bench.runUntil(ShardState.READY);
    assertThat(shadowing().avoided()).containsExactly(ROW_C);
    assertThat(shadowing().nodes()).containsExactly(ROW_A, ROW_B, ROW_C);
  }

  @Test
  void noShardCutsOverOntoNodesThatStillDigestAnother() {
    bench.commands(new Command(Action.START, new int[] {0}, false, true, "test", 0));
    bench.runUntil(() -> bench.shard(0).state() == ShardState.READY);
    List.of(ROW_B, ROW_C).forEach(node -> bench.store(node).holdsDigests = true);
    bench.command(Action.START);
    bench.runUntil(() -> bench.shard(1).state() == ShardState.VERIFYING);
    bench.command(Action.CUTOVER);
    bench.run(40_000);
    assertThat(bench.shard(0).detail()).contains("digests on row-6, row-7");
    List.of(ROW_B, ROW_C).forEach(node -> bench.store(node).holdsDigests = false);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(600);
  }

  @Test
  void aThirdCopyThatHasJustEndedItsDigestsIsTriedToo() {
    List.of(ROW_A, ROW_B, ROW_C).forEach(node -> bench.store(node).replayMillis = 15_000);
    List.of(ROW_A, ROW_B).forEach(node -> bench.store(node).digestMillis = 1200);
    bench.store(ROW_C).digestMillis = 1500;
    bench.command(Action.START);
    bench.runUntil(() -> bench.shardsOnRowStore() > 0, 40_000);
    assertThat(bench.ledger.shards()).allMatch(shard -> shard.check().verified() == 0b1111);
    assertThat(bench.shard(0).shadowing()).isNull();
  }

  @Test
  void theShardsCutOverTogether() {
    bench.store(LIST).digestMillis = 3000;
    bench.command(Action.START);
    bench.runUntil(() -> bench.shardsOnRowStore() > 0);
    assertThat(bench.shardsOnRowStore()).isEqualTo(Layouts.SHARDS);
  }

  @Test
  void aSlowMachineDoesNotHoldTheCutovers() {
    bench.pageMicros = 300_000;
    bench.listCallMicros = 40_000;
    bench.rowCallMicros = 100_000;
    hold();
    bench.command(Action.CUTOVER);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(8500);
  }

  @Test
  void noisyMachinesDoNotHoldTheCutovers() {
    SplittableRandom random = new SplittableRandom(1);
    hold();
    bench.command(Action.CUTOVER);
    long took =
        bench.runUntil(() -> {
          bench.pageMicros = random.nextInt(25_000, 100_000);
          bench.listCallMicros = random.nextInt(2000, 50_000);
          bench.rowCallMicros = 2000 + random.nextInt(2000, 50_000);
          return bench.allAre(ShardState.MOVED);
        });
    assertThat(took).isLessThan(8500);
    bench.run(20_000);
    assertThat(bench.ledger.newest().epochs()).containsOnly(2);
  }

  @Test
  void withoutTrafficNoEvidenceIsNeeded() {
    bench.callsPerStep = 0;
    bench.run(10_000);
    hold();
    bench.command(Action.CUTOVER);
    assertThat(bench.runUntil(ShardState.MOVED)).isLessThan(300);
    bench.command(Action.FINISH);
    assertThat(bench.runUntil(ShardState.FINISHED)).isLessThan(600);
  }

  private void digestAllAtOnce(long millis) {
    for (int row : List.of(ROW_A, ROW_B, ROW_C)) {
      bench.store(row).digestMillis = millis;
      bench.store(row).digestsAtOnce = Layouts.SHARDS;
    }
  }

  private void hold() {
    bench.command(Action.START, false);
    bench.runUntil(ShardState.READY);
  }

  private void stopForLatency() {
    bench.rowCallMicros = 70_000;
    bench.command(Action.START);
    bench.runUntil(() -> bench.shard(7).detail().startsWith("cutovers have stopped"), 40_000);
  }

  private Shadowing shadowing() {
    return Objects.requireNonNull(bench.shard(0).shadowing());
  }
}
