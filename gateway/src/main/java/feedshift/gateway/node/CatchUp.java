package feedshift.gateway.node;

import feedshift.core.api.CatchUpTimes;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Tells whether the catch-up after a partition gains at least half a second each second, on average
 * since the link returned. See journal/catching-up.md.
 *
 * <p>Nobody here saw when the other side saved the events of the partition, so they count as spread
 * evenly over it. Times are in nanoseconds.
 */
final class CatchUp {
  /** Any catch-up has the promised ten seconds, less the time that it takes to notice the link. */
  private static final long ALLOWED = Duration.ofSeconds(9).toNanos();

  /** The mirror needs this long to connect again and reach its speed. */
  private static final long START_UP = Duration.ofSeconds(3).toNanos();

  /** The seconds of the other side's writes that each second must show. */
  private static final double LEAST_SPEED = 1.5;

  private static final long MILLI = 1_000_000;

  /** The other side had saved so many events by that time. */
  private record Mark(long at, long events) {}

  private final long healedAt;
  private final long partedAt;
  private final ArrayDeque<Mark> ahead = new ArrayDeque<>();
  private Mark passed;

  /** The last event that is shown, which lies between the passed mark and the next. */
  private Mark reached;

  /**
   * @param partedAt when this side last had all of the other's events
   * @param shown how many of them it shows
   */
  CatchUp(long partedAt, long healedAt, long shown) {
    this.partedAt = partedAt;
    this.healedAt = healedAt;
    passed = new Mark(partedAt, shown);
    reached = passed;
  }

  /** Goes on from another gateway's account. */
  CatchUp(CatchUpTimes times) {
    partedAt = times.partedAt() * MILLI;
    healedAt = times.healedAt() * MILLI;
    passed = new Mark(times.savedAt() * MILLI, times.shown());
    reached = passed;
  }

  CatchUpTimes times(long servesUntil) {
    return new CatchUpTimes(
        partedAt / MILLI,
        healedAt / MILLI,
        reached.events(),
        reached.at() / MILLI,
        servesUntil / MILLI);
  }

  /** Takes a sample of how many events the other side has saved. */
  void saved(long at, long events) {
    ahead.add(new Mark(at, events));
  }

  /** Until when the catch-up is fast enough, now that it shows so many events. */
  long deadline(long shown) {
    while (!ahead.isEmpty() && ahead.getFirst().events() <= shown) {
      passed = ahead.remove();
    }
    long savedAt = passed.at();
    if (!ahead.isEmpty()) {
      Mark next = ahead.getFirst();
      double part = (double) (shown - passed.events()) / (next.events() - passed.events());
      savedAt += (long) (part * (next.at() - passed.at()));
    }
    reached = new Mark(savedAt, shown);
    return healedAt + Math.max(ALLOWED, START_UP + (long) ((savedAt - partedAt) / LEAST_SPEED));
  }
}
