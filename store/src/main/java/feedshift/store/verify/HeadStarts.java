package feedshift.store.verify;

import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.Loop;
import feedshift.store.apply.ApplyBatch;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import feedshift.views.sort.Workspace;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each list copy one {@link HeadStart} when its plan expects a verification. */
final class HeadStarts {
  private static final Logger LOG = LoggerFactory.getLogger(HeadStarts.class);

  /** A pinned copy is not compacted, so a build that drags on must not keep it pinned. */
  private static final long LONGEST_NANOS = TimeUnit.MINUTES.toNanos(3);

  private record Begun(HeadStart head, long atNanos) {}

  private final StoreNode node;
  private final Loop loop;
  private final List<Table> tables;
  private final Executor threads;
  private final ApplyBatch.Owner failures;
  private final Map<Integer, Begun> begun = new TreeMap<>();
  private final BitSet tried = new BitSet();
  private int scanning;

  HeadStarts(StoreNode node, Executor threads, ApplyBatch.Owner failures) {
    this.node = node;
    this.threads = threads;
    this.failures = failures;
    loop = node.loop();
    tables = node.tables();
  }

  /** Gives up those that are no longer wanted, or cost too much. */
  void prune(IntFunction<ShardPlan> plans) {
    for (int shard : tried.stream().toArray()) {
      tried.set(shard, plans.apply(shard).digestsAhead());
    }
    begun
        .values()
        .removeIf(one -> {
          HeadStart head = one.head;
          ShardPlan plan = plans.apply(head.copy.shard);
          boolean isDue = plan.digestCutOf(node.host().node()) > 0;
          boolean hasWaitedTooLong =
              head.keepsMuchGarbage() || node.host().nanoTime() - one.atNanos > LONGEST_NANOS;
          if (head.copy.isClosed()
              || head.isShortOfMemory()
              || (!isDue && (!plan.digestsAhead() || hasWaitedTooLong))) {
            LOG.info("shard {}: gave up the digest that was begun ahead", head.copy.shard);
            head.drop();
          }
          return head.isDropped();
        });
  }

  boolean isWanted(ShardReplica copy, ShardPlan plan) {
    return plan.digestsAhead()
        && plan.verifyCut() == 0
        && copy.appliedCut() >= 0
        && copy.step == null
        && !tried.get(copy.shard);
  }

  void begin(ShardReplica copy, Function<BooleanSupplier, Workspace> spaces) {
    HeadStart head = new HeadStart(copy, tables, spaces);
    long began = node.host().nanoTime();
    tried.set(copy.shard);
    begun.put(copy.shard, new Begun(head, began));
    scanning++;
    head.setReading(true);
    loop.offload(
        threads,
        () -> {
          head.scan();
          return TimeUnit.NANOSECONDS.toMillis(node.host().nanoTime() - began);
        },
        millis -> {
          scanning--;
          head.setReading(false);
          LOG.info("shard {}: read {} MiB ahead in {} ms", copy.shard, copy.bytes() >> 20, millis);
        },
        failure -> {
          scanning--;
          head.drop();
          head.setReading(false);
          failures.failed(copy, failure);
        });
  }

  /** How many are reading their first version. */
  int scanning() {
    return scanning;
  }

  @Nullable HeadStart of(ShardReplica copy) {
    Begun one = begun.get(copy.shard);
    return one == null || one.head.isDropped() || !one.head.copy.equals(copy) ? null : one.head;
  }

  /** The one that can be completed for a version. The caller must do that, or drop it. */
  @Nullable HeadStart take(ShardReplica copy, @Nullable Snapshot version) {
    HeadStart head = of(copy);
    if (head == null) {
      return null;
    }
    begun.remove(copy.shard);
    if (version == null || !head.reaches(version)) {
      head.drop();
      return null;
    }
    return head;
  }
}
