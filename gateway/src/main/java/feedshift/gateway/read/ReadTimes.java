package feedshift.gateway.read;

import feedshift.gateway.http.ServerTiming;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one read's time went. The read reports each thing that arrives, and that stage is charged
 * with the time since the arrival before it. So of several calls in flight together, the last one
 * gets the time that it alone added, and the stages add up to the whole.
 */
public final class ReadTimes {
  public static final String HEADER = ServerTiming.HEADER;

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
    COLLECTION
  }

  private final LongSupplier clock;
  private final LongSupplier pausedMillis;
  private final long[] nanos = new long[STAGES.length];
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
    last = clock.getAsLong();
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
    return ServerTiming.of(STAGES, nanos, pausedMillis.getAsLong() - pausedAtStart);
  }
}
