package feedshift.harness;

import java.util.HashMap;
import java.util.Map;

/** Follows one data center's epochs through the headers of its pages. Any thread may call it. */
final class EpochWatch {
  private static final long AROUND_NANOS = 100_000_000;

  private static final class Shard {
    final Map<Integer, String> stores = new HashMap<>();
    int epoch;
    long changedAt = Long.MIN_VALUE / 2;
    long period;
    long slowest;
    long slowestBefore;
  }

  private final Map<Integer, Shard> shards = new HashMap<>();

  /**
   * Takes a finished read, and checks that its epoch has only one store.
   *
   * @return the longest latency that this read shows to lie around a change of epoch, or else 0
   */
  synchronized long observe(Answer.Source source, long due, long finished) {
    Shard shard = shards.computeIfAbsent(source.shard(), _ -> new Shard());
    String store = shard.stores.computeIfAbsent(source.epoch(), _ -> source.store());
    if (!store.equals(source.store())) {
      throw new WrongAnswer("epoch", source + ", but that epoch was the " + store + " store's");
    }
    long period = finished / AROUND_NANOS;
    if (period > shard.period) {
      shard.slowestBefore = period == shard.period + 1 ? shard.slowest : 0;
      shard.slowest = 0;
      shard.period = period;
    }
    shard.slowest = Math.max(shard.slowest, finished - due);
    boolean changed = shard.epoch != 0 && source.epoch() > shard.epoch;
    shard.epoch = Math.max(shard.epoch, source.epoch());
    if (changed) {
      shard.changedAt = finished;
      return Math.max(shard.slowest, shard.slowestBefore);
    }
    return due < shard.changedAt + AROUND_NANOS ? finished - due : 0;
  }
}
