package feedshift.store.verify;

import feedshift.core.api.ControlApi.ShardPlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Says whether a row node must leave room for reads of its own.
 *
 * <p>A copy answers no reads until it is verified. And just after a cutover, gateways keep away
 * from a node whose copies trail, as long as two siblings can answer. So such a node goes on as it
 * did in the move until its last copy is verified. See journal/third-copy.md.
 */
public final class ReadDuty {
  /** Gateways keep away for about so long after a cutover. */
  private static final long SPARED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final int ENOUGH_SIBLINGS = 2;

  private final IntPredicate isRowNode;
  private final int self;
  private final LongSupplier clock;
  private long sparedUntil;
  private boolean isOnDuty;

  public ReadDuty(IntPredicate isRowNode, int self, LongSupplier clock) {
    this.isRowNode = isRowNode;
    this.self = self;
    this.clock = clock;
    sparedUntil = clock.getAsLong() + SPARED_NANOS;
  }

  /**
   * Call it whenever a copy or the plan may have changed.
   *
   * @param served the node's shards that the row store serves
   * @param verified the node's shards whose copies have passed a verification
   */
  public boolean update(BitSet served, BitSet verified, IntFunction<ShardPlan> plans) {
    if (served.isEmpty()) {
      sparedUntil = clock.getAsLong() + SPARED_NANOS;
    }
    isOnDuty = served.intersects(verified) && (isOnDuty || !isSpared(served, verified, plans));
    return isOnDuty;
  }

  private boolean isSpared(BitSet served, BitSet verified, IntFunction<ShardPlan> plans) {
    return clock.getAsLong() - sparedUntil < 0
        && served.stream().anyMatch(shard -> !verified.get(shard))
        && served.stream().mapToObj(plans).allMatch(this::doesWithoutThisNode);
  }

  /** A shard that has no list copy is past its move, and gateways ask any of its copies. */
  private boolean doesWithoutThisNode(ShardPlan plan) {
    int[] others =
        Arrays.stream(plan.holders()).filter(node -> node != self && !plan.bars(node)).toArray();
    long rows = Arrays.stream(others).filter(isRowNode).count();
    return rows >= ENOUGH_SIBLINGS && rows < others.length;
  }
}
