package feedshift.log.serve;

import feedshift.runtime.CpuTimes;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The pace of replays beside requests. It rises only while half of the machine stays idle, since
 * acknowledgements slow down long before its cores are full. See
 * journal/a-fetch-without-idle-cores.md. One thread at a time may use it.
 */
final class SparePace {
  /** The slowest log node sets every row node's time, so a busy one still goes at this pace. */
  static final double LEAST = 0.28;

  /** The slices of its answers leave no faster than this. */
  static final double MOST = 0.4;

  private static final double STEP = 0.02;
  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

  /** An older sample says nothing about how the machine bears a replay. */
  private static final long STALE_NANOS = 4 * SAMPLE_NANOS;

  private final Supplier<CpuTimes> times;
  private CpuTimes last = CpuTimes.UNKNOWN;
  private long sampledAt;
  private double pace = LEAST;

  SparePace(Supplier<CpuTimes> times, long now) {
    this.times = times;
    sampledAt = now - STALE_NANOS;
  }

  double at(long now) {
    if (now - sampledAt >= SAMPLE_NANOS) {
      CpuTimes present = times.get();
      boolean hasSpare = 2 * (present.idle() - last.idle()) > present.total() - last.total();
      double next = hasSpare ? pace + STEP : pace - 2 * STEP;
      pace = now - sampledAt >= STALE_NANOS ? LEAST : Math.clamp(next, LEAST, MOST);
      last = present;
      sampledAt = now;
    }
    return pace;
  }
}
