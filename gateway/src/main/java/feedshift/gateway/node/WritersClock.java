package feedshift.gateway.node;

import feedshift.runtime.Bytes;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The app's clock, as the times of live writes show it. Any one event may be old or dated ahead, so
 * this is the latest time on which several actors agree. See journal/refresh-clocks.md.
 */
final class WritersClock {
  static final long UNKNOWN = Long.MAX_VALUE;

  private static final int SLOTS = 64;
  private static final int WITNESSES = 8;

  /** Events that are this close agree. An event may also have been this long on its way. */
  private static final long SPREAD_MILLIS = 10_000;

  /** The last writes of an import must not count for ever. */
  private static final long MEMORY_MILLIS = 60_000;

  /** By the actor's hash, its last event's time less this node's monotonic time. */
  private final AtomicLongArray offsets = new AtomicLongArray(SLOTS);

  private final AtomicLongArray countsUntil =
      new AtomicLongArray(IntStream.range(0, SLOTS).mapToLong(_ -> Long.MIN_VALUE).toArray());
  private volatile long agreed = UNKNOWN;

  /** Thread-safe. {@code now} is monotonic here and below. */
  void note(long actor, long eventMillis, long now) {
    int slot = Math.floorMod(Bytes.mix(0, actor), SLOTS);
    offsets.setRelease(slot, eventMillis - now);
    countsUntil.setRelease(slot, now + MEMORY_MILLIS);
  }

  void review(long now) {
    long[] rising =
        IntStream.range(0, SLOTS)
            .filter(slot -> now < countsUntil.get(slot))
            .mapToLong(offsets::get)
            .sorted()
            .toArray();
    for (int low = rising.length - WITNESSES; low >= 0; low--) {
      if (rising[low + WITNESSES - 1] - rising[low] <= SPREAD_MILLIS) {
        agreed = rising[low] + SPREAD_MILLIS;
        return;
      }
    }
    agreed = UNKNOWN;
  }

  /** The Unix time as of the last {@link #review}, or {@link #UNKNOWN}. Thread-safe. */
  long millisAt(long now) {
    long offset = agreed;
    return offset == UNKNOWN ? UNKNOWN : now + offset;
  }
}
