package feedshift.engine;

import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Shares a node's cache among the {@link CachePart}s of all its files. Reads never fill it, so it
 * needs no warming by traffic.
 *
 * <p>It fills to one level in all files: rank by rank, and within a rank the newest cells first. So
 * what it holds does not depend on how the cells are spread over files, and a merge, which needs
 * room for its inputs and its result at once, pushes out only what is read least.
 */
final class NodeCache {
  /** A node's metrics keep its cache alive. A strong value would keep every dead node in memory. */
  private static final Map<PrometheusRegistry, WeakReference<NodeCache>> OF_NODE =
      new WeakHashMap<>();

  /**
   * Growing again costs a scan of the table. So a part waits until it lacks an eighth of its share,
   * and leaves an eighth of the cache to the next merge, which would only push it out again.
   */
  private static final int SLACK_DIVISOR = 8;

  final LongAdder fileReads = new LongAdder();
  final LongAdder coldReads = new LongAdder();

  final SpareMemory spare;
  final CacheLoans loans;

  private final LongAdder shortfalls = new LongAdder();
  private final long limit;
  private final CacheShares shares = new CacheShares();
  private final StampedLock shrinking = new StampedLock();
  private volatile long takenBytes;

  /** The level that no part holds more than its share of, or NaN if one may. */
  private double cutTo = Double.NaN;

  private NodeCache(Host host) {
    limit = host.cacheBytes();
    spare = new SpareMemory(host);
    loans = new CacheLoans(host, spare, this::unusedBytes);
    count(host, "file_reads", "Reads of row files that the cache could not answer", fileReads);
    count(host, "cold_reads", "Those that were not in the page cache either", coldReads);
    count(
        host,
        "shortfalls",
        "How often a file was given less than it wanted, or gave some up",
        shortfalls);
    gauge(host, "bytes", "The cache memory in use", () -> takenBytes);
    gauge(host, "wanted_bytes", "The cache that would hold all hot tables", shares::wantedBytes);
  }

  static synchronized NodeCache of(Host host) {
    return Objects.requireNonNull(
        OF_NODE
            .computeIfAbsent(host.metrics(), _ -> new WeakReference<>(new NodeCache(host)))
            .get());
  }

  private static void count(Host host, String name, String help, LongAdder value) {
    CounterWithCallback.builder()
        .name("feedshift_cache_" + name + "_total")
        .help(help)
        .callback(counter -> counter.call(value.doubleValue()))
        .register(host.metrics());
  }

  private void gauge(Host host, String name, String help, LongSupplier bytes) {
    GaugeWithCallback.builder()
        .name("feedshift_cache_" + name)
        .help(help)
        .callback(gauge -> gauge.call((double) bytes.getAsLong()))
        .register(host.metrics());
  }

  synchronized long sum(ToLongFunction<CachePart> value) {
    return shares.parts().mapToLong(value).sum();
  }

  private long unusedBytes() {
    return limit - takenBytes;
  }

  long stamp() {
    return shrinking.tryOptimisticRead();
  }

  boolean isValid(long stamp) {
    return shrinking.validate(stamp);
  }

  synchronized void add(CachePart part) {
    shares.add(part);
  }

  /** Lets other parts have the memory of these, which only old snapshots still read. */
  synchronized void retire(List<CachePart> replaced) {
    replaced.forEach(shares::putLast);
    cutTo = Double.NaN;
  }

  /** Frees parts that nothing reads or fills any more. */
  void free(List<CachePart> unused) {
    synchronized (this) {
      for (CachePart part : unused) {
        takenBytes -= shares.remove(part) ? part.taken : 0;
      }
    }
    unused.forEach(part -> part.memory.close());
  }

  /**
   * Fills a part up to its share. One thread at a time fills any one part. False if it has to wait,
   * because another part is being filled to more than is now its share.
   */
  boolean fill(CachePart part, Pacer pacer) {
    long end = makeRoomFor(part);
    if (end <= 0) {
      return end == 0;
    }
    try {
      loans.recallExcess();
      spare.release(end - part.held);
      part.memory.resize(end);
      part.filler.fill(part.bytes, part.held, end, pacer);
      part.held = end;
      return true;
    } catch (RuntimeException e) {
      synchronized (this) {
        shrink(part, part.held);
      }
      throw e;
    }
  }

  /** Cuts the other parts down to their shares. Returns the size to grow to, 0, or -1 to wait. */
  private synchronized long makeRoomFor(CachePart growing) {
    if (growing.held == growing.size) {
      return 0;
    }
    double level = shares.level(limit);
    if (level != cutTo && shares.wantedBytes() > limit) {
      cutDownTo(level);
    }
    long end = growing.shareAt(growing.isNew ? level : shares.level(limit - limit / SLACK_DIVISOR));
    shortfalls.add(growing.isNew && end < growing.size ? 1 : 0);
    if (end - growing.held <= end / SLACK_DIVISOR) {
      growing.isNew = false;
      return 0;
    } else if (takenBytes - growing.taken + end > limit) {
      return -1;
    }
    growing.isNew = false;
    take(growing, end);
    // Its share at this level may be above the one that all were cut down to.
    cutTo = level == cutTo ? cutTo : Double.NaN;
    return end;
  }

  /** A part that is being filled is left for the next time. */
  private void cutDownTo(double level) {
    cutTo = level;
    for (CachePart part : shares.above(level)) {
      if (part.taken == part.held) {
        shrink(part, part.shareAt(level));
      } else {
        cutTo = Double.NaN;
      }
    }
  }

  private synchronized void take(CachePart part, long bytes) {
    takenBytes += bytes - part.taken;
    part.taken = bytes;
  }

  /** How many shares it has worked out for all parts at once. That time is under its lock. */
  synchronized long sharesWorkedOut() {
    return shares.workedOut;
  }

  private void shrink(CachePart part, long end) {
    long stamp = shrinking.writeLock();
    part.held = end;
    shrinking.unlockWrite(stamp);
    part.memory.resize(end);
    take(part, end);
    shortfalls.increment();
  }
}
