package feedshift.log.serve;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Sharding;
import feedshift.views.changes.ChangeSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes of recently asked ranges, so that store nodes share one derivation. Safe on any
 * thread.
 */
public final class ChangeCache {
  private static final int ARRAY_OVERHEAD = 24;

  /**
   * A range of one partition, the shards that its changes are grouped by, and their view if they
   * have one.
   */
  record Range(
      int partition, Place from, Place to, Sharding sharding, ViewApi.@Nullable Edition view) {}

  /** The changes from a range's start to {@code reached}. */
  record Derived(Place reached, ChangeSet changes, LogApi.Ends ends) {}

  private final long maxBytes;
  private final Map<Range, CompletableFuture<Derived>> running = new HashMap<>();
  private final LinkedHashMap<Range, Derived> byLastUse = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  public ChangeCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The range's changes. They are derived on {@code threads}, unless another caller was first. */
  CompletableFuture<Derived> get(Range range, Executor threads, Supplier<Derived> derive) {
    CompletableFuture<Derived> result = new CompletableFuture<>();
    synchronized (this) {
      Derived cached = byLastUse.get(range);
      if (cached != null) {
        return CompletableFuture.completedFuture(cached);
      }
      CompletableFuture<Derived> shared = running.putIfAbsent(range, result);
      if (shared != null) {
        return shared;
      }
    }
    threads.execute(() -> {
      try {
        Derived derived = derive.get();
        finish(range, derived);
        result.complete(derived);
      } catch (RuntimeException e) {
        finish(range, null);
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  private synchronized void finish(Range range, @Nullable Derived derived) {
    running.remove(range);
    if (derived != null) {
      byLastUse.put(range, derived);
      bytes += weight(derived);
    }
    while (bytes > maxBytes) {
      bytes -= weight(byLastUse.pollFirstEntry().getValue());
    }
  }

  private static long weight(Derived derived) {
    long weight = derived.changes().headers().length + 8L * ARRAY_OVERHEAD;
    for (byte[] shard : derived.changes().shards()) {
      weight += shard.length + ARRAY_OVERHEAD;
    }
    return weight;
  }
}
