package feedshift.gateway.read;

import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one read's time went. The read reports each thing that arrives, and that stage is charged
 * with the time since the arrival before it. So of several calls in flight together, the last one
 * gets the time that it alone added, and the stages add up to the whole.
 */
public final class ReadTimes {
  public static final String HEADER = "Server-Timing";

  private static final long SLOW_NANOS = 10_000_000;
  private static final long LEAST_SHOWN_NANOS = 50_000;
  private static final Stage[] STAGES = Stage.values();

  /** What a read waits for. */
  public enum Stage {
    /** Its turn among the gateway's other reads. */
    QUEUE,
    /** The number of the visible cut, from control. */
    CUT,
    /** A later cut, because the visible one lacked something that the read must show. */
    LATER_CUT,
    /** The viewer's own writes, from the log. */
    OWN_WRITES,
    /** The feed's row, from a store. */
    ROW,
    /** The posts and counters, from the stores. */
    GATHER,
    /** A call that failed, and the pause before the next attempt. */
    RETRY,
    /** Writing the answer. In a read that failed, the wait for what never came. */
    ANSWER,
    /** The gateway's own pauses for garbage collection. */
    COLLECTION;

    private final String label = name().toLowerCase(Locale.ROOT);
  }

  private final LongSupplier clock;
  private final LongSupplier pausedMillis;
  private final long[] nanos = new long[STAGES.length];
  private final long start;
  private final long pausedAtStart;
  private long last;

  /**
   * Starts the read's clock.
   *
   * @param pausedMillis how long the collector has stopped this process in all
   */
  public ReadTimes(LongSupplier clock, LongSupplier pausedMillis) {
    this.clock = clock;
    this.pausedMillis = pausedMillis;
    start = clock.getAsLong();
    last = start;
    pausedAtStart = pausedMillis.getAsLong();
  }

  public void waitedFor(Stage stage) {
    long now = clock.getAsLong();
    nanos[stage.ordinal()] += now - last;
    last = now;
  }

  /** Ends the read, and gives the header's value in milliseconds, or null if it was not slow. */
  public @Nullable String finish() {
    waitedFor(Stage.ANSWER);
    if (last - start < SLOW_NANOS) {
      return null;
    }
    chargeCollection();
    StringJoiner header = new StringJoiner(", ");
    for (Stage stage : STAGES) {
      if (nanos[stage.ordinal()] >= LEAST_SHOWN_NANOS) {
        long tenths = Math.round(nanos[stage.ordinal()] / 1e5);
        header.add(stage.label + ";dur=" + tenths / 10 + "." + tenths % 10);
      }
    }
    return header.toString();
  }

  /** A pause lengthens whichever stage it falls in, which is most likely the longest. */
  private void chargeCollection() {
    int longest = 0;
    for (int stage = 1; stage < nanos.length; stage++) {
      longest = nanos[stage] > nanos[longest] ? stage : longest;
    }
    long paused = Math.min(nanos[longest], (pausedMillis.getAsLong() - pausedAtStart) * 1_000_000);
    nanos[longest] -= paused;
    nanos[Stage.COLLECTION.ordinal()] += paused;
  }
}
