package feedshift.control;

import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.config.Layout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of two list nodes is away during a move, which is then rolled back. */
class UncomparedSpareTest {
  private static final int AWAY = 2 * Layouts.NODES_PER_DC;

  private final Bench bench =
      new Bench(new Layout(Layouts.withListNodes(2, SHARDS).config().withListCopies(2)));

  @BeforeEach
  void moveWithoutIt() {
    bench.frozen.add(AWAY);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
  }

  /** The node has the spare of shard 0, and the first copy of shard 1. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 20000, false", "0, 20000, true", "1, 20000, false"})
  void aWrongCopyIsFoundWhenItReturns(int shard, long awayMillis, boolean changesLeader) {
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
  void theRollbackEndsWithoutItAndKeepsTheRowCopiesForOneComparison() {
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
}
