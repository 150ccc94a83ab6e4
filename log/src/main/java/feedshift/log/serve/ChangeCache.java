package feedshift.log.serve;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Sharding;
import feedshift.views.changes.ChangeSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The changes of recently asked ranges, so that store nodes share one derivation. Safe on any
 * thread.
 */
public final class ChangeCache {
  private static final int ARRAY_OVERHEAD = 24;

  /** Deriving so much again costs more than the further call for the rest of a range. */
  private static final int LEAST_PART_BYTES = 256 << 10;

  /** A small cut among large ones is a part too, or all after it would be derived anew. */
  private static final int MOST_SMALL_PARTS = 8;

  /**
   * A range of one partition, the shards that its changes are grouped by, and their view if they
   * have one.
   */
  record Range(
      int partition, Place from, Place to, Sharding sharding, ViewApi.@Nullable Edition view) {
    Range start() {
      return new Range(partition, from, from, sharding, view);
    }
  }

  /** The changes from a range's start to {@code reached}. */
  record Derived(Place reached, ChangeSet changes, LogApi.Ends ends) {}

  private final long maxBytes;
  private final LinkedHashMap<Range, Derived> byLastUse = new LinkedHashMap<>(16, 0.75f, true);

  /** By their starts, the first of those that may serve as a part of a longer range. */
  private final Map<Range, Derived> parts = new HashMap<>();

  private long bytes;
  private int smallPartsLeft;

  public ChangeCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * As {@link #get}, but it may give only a first part. A node that trails an import asks for many
   * cuts at once, and so gets the changes that the others had for each of them.
   */
  synchronized @Nullable Derived getFirstPart(Range range) {
    Derived part = parts.get(range.start());
    return part != null && range.to().holds(part.reached()) && !byLastUse.containsKey(range)
        ? part
        : get(range);
  }

  synchronized @Nullable Derived get(Range range) {
    return byLastUse.get(range);
  }

  synchronized void put(Range range, Derived derived) {
    if (byLastUse.putIfAbsent(range, derived) != null) {
      return;
    }
    bytes += weight(derived);
    boolean isLarge = weight(derived) >= Math.min(LEAST_PART_BYTES, maxBytes / 16);
    smallPartsLeft = isLarge ? MOST_SMALL_PARTS : Math.max(0, smallPartsLeft - 1);
    if (smallPartsLeft > 0 && !derived.reached().equals(range.from())) {
      parts.putIfAbsent(range.start(), derived);
    }
    while (bytes > maxBytes) {
      Map.Entry<Range, Derived> oldest = byLastUse.pollFirstEntry();
      parts.remove(oldest.getKey().start(), oldest.getValue());
      bytes -= weight(oldest.getValue());
    }
  }

  static long weight(Derived derived) {
    long weight = derived.changes().headers().length + 8L * ARRAY_OVERHEAD;
    for (byte[] shard : derived.changes().shards()) {
      weight += shard.length + ARRAY_OVERHEAD;
    }
    return weight;
  }
}
