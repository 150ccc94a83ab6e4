package feedshift.gateway.node;

import feedshift.core.api.CatchUpTimes;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Tells whether the catch-up after a partition gains at least half a second each second, on average
 * since the link returned. See journal/catching-up.md.
 *
 * <p>Nobody here saw when the other side saved the events of the partition, so they count as spread
 * evenly over it.
 *
 * <p>The age of the last event that is shown measures the gain only under a steady load. After a
 * flood, it hardly falls until the flood's events are through, and then drops at once. So it also
 * counts as gain that the number of events still to be shown falls, at a pace that ends the
 * catch-up as soon. Times are in nanoseconds.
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

  /** From when the backlog must fall. */
  private final long fallsFrom;

  private final ArrayDeque<Mark> ahead = new ArrayDeque<>();
  private Mark passed;

  /** The last event that is shown, which lies between the passed mark and the next. */
  private Mark reached;

  /** The events that were still to be shown at the first sample, or -1 before it. */
  private long firstBacklog = -1;

  /**
   * @param partedAt when this side last had all of the other's events
   * @param shown how many of them it shows
   */
  CatchUp(long partedAt, long healedAt, long shown) {
    this.partedAt = partedAt;
    this.healedAt = healedAt;
    fallsFrom = healedAt + ALLOWED;
    passed = new Mark(partedAt, shown);
    reached = passed;
  }

  /** Goes on from another gateway's account. */
  CatchUp(CatchUpTimes times) {
    partedAt = times.partedAt() * MILLI;
    healedAt = times.healedAt() * MILLI;
    fallsFrom = Math.max(healedAt + ALLOWED, times.servesUntil() * MILLI);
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
    if (firstBacklog < 0) {
      firstBacklog = Math.max(0, events - reached.events());
    }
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
    long byAge = healedAt + START_UP + (long) ((savedAt - partedAt) / LEAST_SPEED);
    return Math.max(byAge, deadlineByBacklog(shown));
  }

  private long deadlineByBacklog(long shown) {
    long backlog = ahead.isEmpty() ? 0 : ahead.getLast().events() - shown;
    if (backlog >= firstBacklog) {
      return healedAt + ALLOWED;
    }
    long end = healedAt + ALLOWED + (long) ((healedAt - partedAt) / (LEAST_SPEED - 1));
    return end - (long) ((double) Math.max(0, end - fallsFrom) * backlog / firstBacklog);
  }
}
