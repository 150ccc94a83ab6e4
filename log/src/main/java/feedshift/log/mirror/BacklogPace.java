package feedshift.log.mirror;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;

/**
 * Gives the backlog of an outage a lower priority than the leader's own appends. It enters the log
 * in small entries, and the loop rests after each. It also keeps little ahead of the stores, whose
 * fetches need the same processors, as do the slower partitions. See journal/catching-up.md.
 */
final class BacklogPace {
  /** So many events hold up a replica's loop for a millisecond or two. */
  static final int EVENTS_PER_ENTRY = 1024;

  /** Judging is about half of what an entry costs the leader's loop. */
  private static final int RESTS_PER_JUDGMENT = 2;

  private static final long OUTAGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A judgment that took long was interrupted, and needs no longer rest. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(5).toNanos();

  /** The mirror may be so many events ahead of the visible cut, and two seconds of its progress. */
  private static final long LEAST_LEAD = 64_000;

  private static final double LEAD_NANOS = 2e9;

  /** A cut that stands still may be waiting for the mirror, which is also the events' second copy. */
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Host host;
  private final Loop loop;
  private final Runnable onRested;
  private long answeredAt;
  private long judgingSince;
  private long shown;
  private long shownAt;
  private double recentlyShown;
  private boolean isResting;

  /** A new leader may have taken over in the middle of one. */
  private boolean hasBacklog = true;

  BacklogPace(Host host, Loop loop, long position, Runnable onRested) {
    this.host = host;
    this.loop = loop;
    this.onRested = onRested;
    answeredAt = host.nanoTime();
    shown = position;
    shownAt = answeredAt;
  }

  /** Takes an answer to a pull. It is level if no older event waits, and no newer one is left. */
  void answered(boolean isLevel) {
    long now = host.nanoTime();
    if (!hasBacklog) {
      shownAt = now;
      recentlyShown = 0;
    }
    hasBacklog = now - answeredAt > OUTAGE_NANOS || (hasBacklog && !isLevel);
    answeredAt = now;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Whether the entry at a position may be judged now, given the visible cut's position. */
  boolean tryBegin(long position, long visible) {
    long now = host.nanoTime();
    if (visible > shown) {
      recentlyShown = recentlyShown * StrictMath.exp((shownAt - now) / LEAD_NANOS) + (visible - shown);
      shown = visible;
      shownAt = now;
    }
    boolean isAhead = position - shown > LEAST_LEAD + recentlyShown && now - shownAt < STANDSTILL_NANOS;
    if (isAhead) {
      rest(LONGEST_REST_NANOS);
    }
    judgingSince = now;
    return !isResting;
  }

  void judged() {
    rest(Math.min(RESTS_PER_JUDGMENT * (host.nanoTime() - judgingSince), LONGEST_REST_NANOS));
  }

  private void rest(long nanos) {
    if (hasBacklog && !isResting && nanos > 0) {
      isResting = true;
      loop.schedule(
          Duration.ofNanos(nanos),
          () -> {
            isResting = false;
            onRested.run();
          });
    }
  }
}
