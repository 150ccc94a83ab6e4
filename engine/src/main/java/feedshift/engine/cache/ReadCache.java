package feedshift.engine.cache;

import feedshift.runtime.Bytes;
import feedshift.runtime.Host;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/**
 * The one cache of a node's row stores. It holds their files' filters and indexes, merged cells and
 * preloaded blocks in {@link Host#cacheBytes}, and evicts whatever has not been used for longest.
 */
public final class ReadCache {
  /** By the registry that has their metrics, of which a node has one. */
  private static final Map<PrometheusRegistry, ReadCache> OF_NODE = new WeakHashMap<>();

  /** Enough that threads rarely want the same lock. */
  private static final int USUAL_PARTITIONS = 32;

  private static final long SMALLEST_PARTITION = 1 << 20;
  private static final long LARGEST_PARTITION = 1 << 29;

  /** Preloading stops here, so that it evicts nothing and leaves room for what reads bring in. */
  private static final double PRELOADED_SHARE = 0.6;

  /** Lookups that a cached cell answered. */
  public final LongAdder cellHits = new LongAdder();

  /** Lookups of cacheable cells that went to the runs. */
  public final LongAdder cellMisses = new LongAdder();

  /** Filters and indexes that were read from a file. */
  public final LongAdder summaryMisses = new LongAdder();

  /** Reads of a file that needed the device. */
  public final LongAdder coldReads = new LongAdder();

  private final Partition[] partitions;
  private final AtomicLong owners = new AtomicLong(1);

  private ReadCache(Host host) {
    long bytes = host.cacheBytes();
    long wanted =
        Math.max(
            Math.clamp(bytes / SMALLEST_PARTITION, 1, USUAL_PARTITIONS), bytes / LARGEST_PARTITION);
    partitions = new Partition[Integer.highestOneBit((int) wanted)];
    Arrays.setAll(partitions, _ -> new Partition(host.allocate((int) (bytes / partitions.length))));
    count(host, "cell_hits", "Point reads that the cache answered", cellHits::sum);
    count(host, "cell_misses", "Point reads that the cache lacked", cellMisses::sum);
    count(host, "summary_misses", "Filters and indexes read from files", summaryMisses::sum);
    count(host, "cold_reads", "Reads of row files that needed the disk", coldReads::sum);
    count(host, "turnovers", "Times that the cache has been filled", this::turnovers);
  }

  /** The node's cache, which is made at the first call. */
  public static synchronized ReadCache of(Host host) {
    return OF_NODE.computeIfAbsent(host.metrics(), _ -> new ReadCache(host));
  }

  private static void count(Host host, String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name("feedshift_cache_" + name + "_total")
        .help(help)
        .callback(counter -> counter.call(value.getAsDouble()))
        .register(host.metrics());
  }

  /** The first of so many unused owners. Entries of an owner that has gone simply age out. */
  public long newOwners(int count) {
    return owners.getAndAdd(count);
  }

  public static long hash(long owner, long row, long column) {
    return Bytes.mix(row, column + (owner << 40));
  }

  /** Chooses by the number's lowest bits. */
  public Partition partitionOf(long hash) {
    return partitions[(int) hash & (partitions.length - 1)];
  }

  public boolean hasRoomToPreload() {
    return turnovers() < PRELOADED_SHARE;
  }

  /** How many times its size has been written to the cache. Above 1, it evicts. */
  public double turnovers() {
    return Arrays.stream(partitions).mapToDouble(part -> part.ring().laps()).sum()
        / partitions.length;
  }
}
