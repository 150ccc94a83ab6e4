package feedshift.core.sizing;

import feedshift.runtime.CpuTimes;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds the pace of background work that leaves a third of the machine idle. A low priority is not
 * enough: on a nearly full machine waking threads queue, a virtual one is held back by its host,
 * and every hop of a request waits. See journal/pace.md. Safe on any thread.
 */
public final class Headroom {
  /** So that the work ends, however busy the machine is. */
  public static final double FLOOR = 0.1;

  public static final double START = 0.3;

  private static final double WANTED_IDLE = 1.0 / 3;

  /** Where requests alone leave less, the work still gets this part of what they leave. */
  private static final double LEAST_PART = 0.25;

  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this long without work, what was learned no longer holds. */
  private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A period has few ticks, and all nodes on a machine react to the same figure. */
  private static final double SMOOTHING = 0.3;

  private static final double GAIN = 0.5;

  private final LongSupplier clock;
  private final Supplier<CpuTimes> machine;
  private final double wantedIdle;
  private CpuTimes earlier = CpuTimes.UNKNOWN;
  private double spare;
  private volatile long lookedAt;
  private volatile double pace = START;

  public Headroom(LongSupplier clock, Supplier<CpuTimes> machine) {
    this(clock, machine, WANTED_IDLE);
  }

  /** One that leaves another part of the machine idle. */
  public Headroom(LongSupplier clock, Supplier<CpuTimes> machine, double wantedIdle) {
    this.wantedIdle = wantedIdle;
    this.clock = clock;
    this.machine = machine;
    lookedAt = clock.getAsLong() - 2 * FORGET_NANOS;
  }

  /** The share of its full speed at which the work should go. Ask often while there is work. */
  public double pace() {
    if (clock.getAsLong() - lookedAt >= PERIOD_NANOS) {
      look();
    }
    return pace;
  }

  private synchronized void look() {
    long elapsed = clock.getAsLong() - lookedAt;
    if (elapsed < PERIOD_NANOS) {
      return;
    }
    lookedAt += elapsed;
    CpuTimes now = machine.get();
    double total = now.total() - earlier.total();
    if (now.equals(CpuTimes.UNKNOWN)) {
      pace = 1;
    } else if (elapsed > FORGET_NANOS) {
      pace = START;
      spare = 0;
    } else if (total > 0) {
      double idle = (now.idle() - earlier.idle()) / total;
      double leftByRequests = idle + (now.background() - earlier.background()) / total;
      double wanted = Math.min(wantedIdle, (1 - LEAST_PART) * leftByRequests);
      spare += SMOOTHING * (idle - wanted - spare);
      pace = Math.clamp(pace * StrictMath.exp(GAIN * spare), FLOOR, 1);
    }
    earlier = now;
  }
}
