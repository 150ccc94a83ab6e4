package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.config.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two list nodes is away, or has a wrong copy. */
class TwoListCopiesTest {
  private static final int AWAY = 2 * Layouts.NODES_PER_DC;

  private final Bench bench =
      new Bench(new Layout(Layouts.withListNodes(2, SHARDS).config().withListCopies(2)));

  /** The node has the spare of shard 0, and the first copy of shard 1. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 20000, false", "0, 20000, true", "1, 20000, false"})
  void aWrongCopyIsFoundWhenItReturns(int shard, long awayMillis, boolean changesLeader) {
    moveWithoutIt();
    bench.store(AWAY).damage(shard);
    if (changesLeader) {
      bench.controller = bench.newLeader();
    }
    bench.command(Action.ROLLBACK);
    bench.run(awayMillis);
    bench.frozen.clear();

    bench.runUntil(() -> !bench.store(AWAY).isWrong(shard));
  }

  @Test
  void aCopyThatReturnsBesideAComparedOneAnswersOnlyAfterItsVerdict() {
    moveWithoutIt();
    bench.store(AWAY).damage(0);
    bench.command(Action.ROLLBACK);
    bench.runUntil(ShardState.IDLE);
    bench.store(AWAY).digestMillis = 2000;
    bench.frozen.clear();
    bench.run(1000);

    assertThat(bench.store(AWAY).isWrong(0)).isTrue();
    assertThat(bench.plan(0).bars(AWAY)).isTrue();
  }

  @Test
  void theBarIsThereBeforeTheCopyReturnsAndEndsWithItsVerdict() {
    moveWithoutIt();
    bench.command(Action.ROLLBACK);
    bench.runUntil(ShardState.IDLE);
    assertThat(bench.plan(0).barred()).containsExactly(AWAY);

    bench.frozen.clear();
    bench.runUntil(() -> !bench.store(ROW_A).holds(0));
    assertThat(bench.plan(0).barred()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBarEndsIfTheComparedCopyDies(boolean changesLeader) {
    moveWithoutIt();
    bench.command(Action.ROLLBACK);
    bench.runUntil(ShardState.IDLE);
    bench.store(AWAY).digestMillis = 60_000;
    bench.frozen.clear();
    bench.frozen.add(LIST);
    if (changesLeader) {
      bench.controller = bench.newLeader();
    }
    bench.run(10_000);

    assertThat(bench.plan(0).barred()).isEmpty();
  }

  @Test
  void theRollbackEndsWithoutItAndKeepsTheRowCopiesForOneComparison() {
    moveWithoutIt();
    bench.command(Action.ROLLBACK);
    assertThat(bench.runUntil(ShardState.IDLE)).isLessThan(1000);
    int digests = bench.store(ROW_A).digests;
    bench.run(20_000);
    assertThat(bench.store(ROW_A).holds(0)).isTrue();
    assertThat(bench.store(ROW_A).digests).isEqualTo(digests);

    bench.frozen.clear();
    bench.runUntil(() -> !bench.store(ROW_A).holds(0) && !bench.store(ROW_A).holds(1));
    assertThat(bench.store(ROW_A).digests).isEqualTo(digests + SHARDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onlyTheCopyThatDifferedIsBarred(int shard) {
    bench.store(AWAY).damage(shard);
    bench.command(Action.START);
    bench.runUntil(() -> bench.shard(shard).state() == ShardState.FAILED);
    bench.frozen.add(AWAY);
    bench.run(10_000);

    assertThat(bench.plan(shard).barred()).containsExactly(AWAY);
  }

  private void moveWithoutIt() {
    bench.frozen.add(AWAY);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }
}
