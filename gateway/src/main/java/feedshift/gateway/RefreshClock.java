package feedshift.gateway;

import java.time.Duration;
import java.util.Arrays;

/**
 * Says how far back the last 150 seconds reach, if only time counts in which this side had all that
 * was saved. Posts of that span may still arrive, so a {@code top} must not pass over them.
 */
final class RefreshClock {
  /** The two minutes in which a post may arrive, and a margin for stale cuts and for clocks. */
  static final Duration RECENT = Duration.ofSeconds(150);

  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** Ticks come a little late, which is no time behind. */
  private static final long SLACK_NANOS = 3 * SECOND;

  /**
   * @param lostMillis how much of the recent span this side was behind
   * @param isBehind whether it still is
   */
  record Reading(long nowMillis, long lostMillis, boolean isBehind) {}

  /** One time for each of the last seconds in which this side was complete, as a ring. */
  private final long[] ticks = new long[(int) RECENT.toSeconds()];

  private int newest;
  private volatile long oldestTick;

  /** Takes this side to have been complete up to the time. */
  void restartAt(long nanos) {
    newest = ticks.length - 1;
    Arrays.setAll(ticks, index -> nanos - (newest - index) * SECOND);
    oldestTick = ticks[0];
  }

  /** Notes that this side is complete now. */
  void tick(long now) {
    long since = now - ticks[newest];
    if (since >= SECOND) {
      long tick = since < 2 * SECOND ? ticks[newest] + SECOND : now;
      newest = (newest + 1) % ticks.length;
      ticks[newest] = tick;
      oldestTick = ticks[(newest + 1) % ticks.length];
    }
  }

  /** Thread-safe. */
  long lostMillis(long now) {
    return Math.max(0, now - oldestTick - RECENT.toNanos() - SLACK_NANOS) / 1_000_000;
  }
}
