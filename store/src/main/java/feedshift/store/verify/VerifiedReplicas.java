package feedshift.store.verify;

import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.liststore.ListStore;
import feedshift.runtime.Host;
import feedshift.store.copies.ShardReplica;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Says which copies may be read. Control knows which nodes have passed a verification, but only the
 * node knows whether it still has the copy that passed, or has built another since.
 */
public final class VerifiedReplicas {
  /** If no verification begins within this time, there is no second copy to compare with. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Host host;
  private long expectedAt;

  public VerifiedReplicas(Host host) {
    this.host = host;
    expectedAt = host.nanoTime();
  }

  public BitSet barredAmong(List<ShardReplica> copies, IntFunction<ShardPlan> plans) {
    BitSet barred = new BitSet();
    for (ShardReplica copy : copies) {
      ShardPlan plan = plans.apply(copy.shard);
      if (isWanting(copy, plan) || plan.bars(host.node())) {
        barred.set(copy.shard);
      }
    }
    return barred;
  }

  /** Whether a rebuilt copy is about to be verified, so that the node is not ready yet. */
  public boolean isAwaited(List<ShardReplica> copies, IntFunction<ShardPlan> plans) {
    boolean isAwaited = false;
    for (ShardReplica copy : copies) {
      ShardPlan plan = plans.apply(copy.shard);
      if (isWanting(copy, plan)) {
        expectedAt = !copy.isLive || plan.verifyCut() > 0 ? host.nanoTime() : expectedAt;
        isAwaited |= host.nanoTime() - expectedAt < PATIENCE_NANOS;
      }
    }
    return isAwaited;
  }

  /** A list copy may be the only one, so it cannot wait for a comparison. */
  private static boolean isWanting(ShardReplica copy, ShardPlan plan) {
    return plan.rowsAreRead() && !copy.isVouched && !(copy.store instanceof ListStore);
  }
}
