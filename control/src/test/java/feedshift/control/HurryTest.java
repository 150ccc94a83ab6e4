package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static feedshift.control.Layouts.SHARDS;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.sizing.ListBudget;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first of four list nodes holds shards 0 and 4. */
class HurryTest {
  private final Bench bench = new Bench(Layouts.withListNodes(4, SHARDS));

  HurryTest() {
    List.of(ROW_A, ROW_B, ROW_C).forEach(node -> bench.store(node).replayMillis = 8000);
  }

  @Test
  void lostShardsMoveFirstAndTheOthersFollow() {
    startAndLoseAListNode();
    assertThat(paused()).containsExactly(1, 2, 3, 5, 6, 7);
    assertThat(bench.shard(1).detail()).contains("has lost");
    assertThat(bench.shard(1).paused()).isFalse();

    bench.runUntil(() -> bench.shardsOnRowStore() > 0);
    assertThat(moved()).containsExactly(0, 4);
    assertThat(paused()).isEmpty();
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void aNewLeaderEndsAHurryThatItDidNotBegin() {
    startAndLoseAListNode();
    bench.controller = bench.newLeader();
    bench.frozen.clear();
    bench.runUntil(ShardState.MOVED);
  }

  @Test
  void nobodyWaitsForALostShardThatHasFailed() {
    bench.store(ROW_A).spoiledShard = 0;
    startAndLoseAListNode();
    bench.runUntil(() -> bench.shard(0).state() == ShardState.FAILED);
    bench.run(500);
    assertThat(paused()).isEmpty();
  }

  @Test
  void aFullListNodeIsRelievedBeforeTheOtherShardsAreBuilt() {
    bench.store(LIST).heapBytes = 4L << 30;
    bench.store(LIST).copyBytes = new ListBudget(4L << 30).roomBytes() / 100 * 51;
    bench.run(500);
    assertThat(bench.status().gate().noRoom()).isNotEmpty();
    bench.command(Action.START);

    bench.runUntil(() -> bench.status().gate().noRoom().isEmpty());
    assertThat(moved()).containsExactly(0);
    bench.runUntil(ShardState.MOVED);
  }

  private void startAndLoseAListNode() {
    bench.command(Action.START);
    bench.run(500);
    assertThat(paused()).isEmpty();
    bench.frozen.add(LIST);
    bench.run(3200);
  }

  private List<Integer> paused() {
    return shards(number -> bench.plan(number).paused());
  }

  private List<Integer> moved() {
    return shards(number -> bench.ledger.shard(number).isOnRowStore());
  }

  private static List<Integer> shards(IntPredicate test) {
    return IntStream.range(0, SHARDS).filter(test).boxed().toList();
  }
}
