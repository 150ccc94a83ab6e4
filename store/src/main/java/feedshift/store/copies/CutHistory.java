package feedshift.store.copies;

import feedshift.core.api.Cut;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The cuts that a node may still need, and how far back its readers may still ask. */
public final class CutHistory {
  /** A read takes its cut a moment before it reaches a store, so old cuts stay for a while. */
  private static final long READ_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Raise(long nanoTime, long cut) {}

  private final NavigableMap<Long, Cut> cuts = new TreeMap<>();
  private final ArrayDeque<Raise> raises = new ArrayDeque<>();
  private final Map<Integer, Cut> toVerify = new HashMap<>();
  private final Set<ShardReplica> heldBack = new HashSet<>();
  private long visible;
  private long oldestReadable;

  public void add(List<Cut> news, long visibleCut, long nanoTime) {
    news.forEach(cut -> cuts.put(cut.number(), cut));
    if (visibleCut > visible) {
      visible = visibleCut;
      raises.add(new Raise(nanoTime, visible));
    }
    while (!raises.isEmpty() && nanoTime - raises.getFirst().nanoTime() > READ_GRACE_NANOS) {
      oldestReadable = raises.removeFirst().cut();
    }
    cuts.headMap(Math.min(oldestReadable, newestNumber())).clear();
  }

  /** Keeps the cut that a shard is to digest, or none for 0. A replay may reach it much later. */
  public void keepToVerify(int shard, long number) {
    toVerify.compute(
        shard,
        (_, kept) ->
            kept != null && kept.number() == number ? kept : number > 0 ? cuts.get(number) : null);
  }

  public @Nullable Cut toVerify(int shard) {
    return toVerify.get(shard);
  }

  public @Nullable Cut newest() {
    return cuts.isEmpty() ? null : cuts.lastEntry().getValue();
  }

  public long newestNumber() {
    return cuts.isEmpty() ? -1 : cuts.lastKey();
  }

  /** The same with a shorter grace. A read that is later than that takes a newer cut. */
  public long oldestReadable(long graceNanos, long nanoTime) {
    long cut = oldestReadable;
    for (Raise raise : raises) {
      cut = nanoTime - raise.nanoTime() > graceNanos ? raise.cut() : cut;
    }
    return cut;
  }

  public long oldestReadable() {
    return oldestReadable;
  }

  /** Gives a copy no cut until it is released. See {@code HistoryCheck}. */
  public void holdBack(ShardReplica copy) {
    heldBack.add(copy);
  }

  public void release(ShardReplica copy) {
    heldBack.remove(copy);
  }

  /**
   * The cut that a copy should reach next, if any. It skips those that nobody will ask for: the
   * ones before the visible cut, except one that is to be verified.
   */
  public @Nullable Cut next(ShardReplica copy, long verifyCut) {
    if (heldBack.contains(copy)) {
      return null;
    }
    long applied = copy.appliedCut();
    Cut kept = toVerify.get(copy.shard);
    if (kept != null && kept.number() > applied && holds(kept, copy.positions)) {
      // A replay's first step is never the one to that cut, so a digest covers a catch-up too.
      boolean isCatchingUp =
          Arrays.stream(copy.positions).sum() > 0
              && !Arrays.equals(copy.positions, kept.positions());
      if (applied < 0 ? isCatchingUp : kept.number() <= visible) {
        return kept;
      }
    }
    long first =
        Math.max(
            applied + 1,
            copy.isLive && verifyCut > applied ? Math.min(visible, verifyCut) : visible);
    for (Cut cut : cuts.tailMap(first).values()) {
      if (holds(cut, copy.positions)) {
        return cut;
      }
    }
    return null;
  }

  /** The next cut, if it is known and a copy will not skip it. */
  public @Nullable Cut following(Cut cut) {
    return cut.number() + 1 >= visible ? cuts.get(cut.number() + 1) : null;
  }

  public static boolean holds(Cut cut, long[] positions) {
    for (int stream = 0; stream < positions.length; stream++) {
      if (cut.positions()[stream] < positions[stream]) {
        return false;
      }
    }
    return true;
  }
}
