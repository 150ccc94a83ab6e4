package feedshift.control.verify;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.Bench;
import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies that differ only in a table which every shard has whole, such as the filter of blocks. */
class ShardSumsTest {
  private final Bench bench = new Bench();

  @Test
  void aWrongCopyStopsTheCutover() {
    giveShardSums(LIST, ROW_A, ROW_B, ROW_C);
    bench.store(ROW_A).spoiledShard = 0;
    bench.command(Action.START);
    bench.runUntil(() -> bench.shard(0).state() == ShardState.FAILED);
    assertThat(bench.shardsOnRowStore()).isZero();
  }

  @Test
  void aWrongCopyThatServesIsMended() {
    giveShardSums(LIST, ROW_A, ROW_B, ROW_C);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.store(ROW_A).damage(0);
    bench.command(Action.VERIFY);
    bench.runUntil(() -> bench.store(ROW_A).serves(0) && !bench.store(ROW_A).isWrong(0));
    assertThat(bench.shard(0).state()).isEqualTo(ShardState.MOVED);
  }

  @Test
  void theyAgreeWithNodesOfAnEarlierRelease() {
    giveShardSums(ROW_A, ROW_C);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    assertThat(bench.shard(0).mismatch()).isEmpty();
  }

  private void giveShardSums(Integer... nodes) {
    List.of(nodes).forEach(node -> bench.store(node).hasFaultsOnlyInShardSums = true);
  }
}
