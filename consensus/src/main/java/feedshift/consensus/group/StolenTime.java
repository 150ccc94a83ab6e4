package feedshift.consensus.group;

import feedshift.runtime.CpuTimes;
import feedshift.runtime.Host;
import java.time.Duration;

/**
 * The percentage of its cores' time that a virtual machine's host has withheld in about the last
 * two seconds. It is read at most twice a second, however often it is asked for. Safe on any
 * thread.
 */
public final class StolenTime {
  /** From here on, a machine's appends take longer than a hand-over costs. See journal/acks.md. */
  public static final int STARVED_PERCENT = 15;

  /** A host that has been busy is likely to be so again for about this long. */
  private static final long LATELY_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();
  private static final double MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private CpuTimes last;
  private long readAt;
  private long starvedAt;
  private double percent;

  public StolenTime(Host host) {
    this.host = host;
    last = host.cpuTimes();
    readAt = host.nanoTime();
    starvedAt = readAt - LATELY_NANOS;
  }

  public synchronized boolean wasStarvedLately() {
    return percent() >= STARVED_PERCENT || readAt - starvedAt < LATELY_NANOS;
  }

  public synchronized int percent() {
    long elapsed = host.nanoTime() - readAt;
    if (elapsed >= PERIOD_NANOS) {
      CpuTimes now = host.cpuTimes();
      long total = now.total() - last.total();
      double recent = total <= 0 ? 0 : 100.0 * Math.max(0, now.stolen() - last.stolen()) / total;
      percent = recent + (percent - recent) * StrictMath.exp(-elapsed / MEMORY_NANOS);
      last = now;
      readAt += elapsed;
      starvedAt = percent >= STARVED_PERCENT ? readAt : starvedAt;
    }
    return (int) percent;
  }
}
