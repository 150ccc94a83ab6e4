package feedshift.log.serve;

import feedshift.runtime.CpuTimes;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * The pace that a machine can spare for replays beside requests, which is the share of the
 * machine's cores that is idle. A write waits for most partitions, so the busiest log machine sets
 * its time, while one that is half idle hardly feels a replay. See
 * journal/chunks-from-idle-machines.md. One thread at a time may use it.
 */
final class SparePace {
  /** The pace of a machine that does not tell, and the least for a caller with no other source. */
  static final double USUAL = 0.28;

  /** Even a full machine lets a replay end. */
  static final double LEAST = 0.1;

  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();

  /** An older sample says nothing about how the machine bears a replay. */
  private static final long STALE_NANOS = 10 * SAMPLE_NANOS;

  private final Supplier<CpuTimes> times;
  private CpuTimes last = CpuTimes.UNKNOWN;
  private long sampledAt;
  private double pace = USUAL;

  SparePace(Supplier<CpuTimes> times, long now) {
    this.times = times;
    sampledAt = now - STALE_NANOS;
  }

  double at(long now) {
    if (now - sampledAt >= SAMPLE_NANOS) {
      CpuTimes present = times.get();
      long ticks = present.total() - last.total();
      if (now - sampledAt >= STALE_NANOS || ticks <= 0) {
        pace = USUAL;
      } else {
        // The replay itself takes idle time, so going only halfway keeps the pace from swinging.
        double idleShare = (double) (present.idle() - last.idle()) / (double) ticks;
        pace = Math.max(LEAST, (pace + idleShare) / 2);
      }
      last = present;
      sampledAt = now;
    }
    return pace;
  }
}
