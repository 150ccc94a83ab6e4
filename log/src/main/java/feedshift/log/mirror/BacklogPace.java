package feedshift.log.mirror;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;

/**
 * Gives the backlog of an outage a lower priority than the leader's own appends. It enters the log
 * in small entries, so that none holds up a loop for long. It also keeps little ahead of the
 * stores, whose fetches need the same processors, as do the slower partitions. See
 * journal/catching-up.md.
 */
final class BacklogPace {
  /** So many events hold up a replica's loop for a millisecond or two. */
  static final int EVENTS_PER_ENTRY = 768;

  private static final long OUTAGE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final Duration LOOK_AGAIN = Duration.ofMillis(10);

  /** The mirror may be so many events ahead of the visible cut, and two seconds of its progress. */
  private static final long LEAST_LEAD = 64_000;

  private static final double LEAD_NANOS = 2e9;

  /**
   * A cut that stands still may be waiting for the mirror, which is also the events' second copy.
   */
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Host host;
  private final Loop loop;
  private final Runnable onWaited;
  private long answeredAt;
  private long shown;
  private long shownAt;
  private double recentlyShown;
  private boolean hasTimer;
  private boolean isYielding;

  /** A new leader may have taken over in the middle of one. */
  private boolean hasBacklog = true;

  BacklogPace(Host host, Loop loop, long position, Runnable onWaited) {
    this.host = host;
    this.loop = loop;
    this.onWaited = onWaited;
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
    hasBacklog = !isLevel && (hasBacklog || now - answeredAt > OUTAGE_NANOS);
    answeredAt = now;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  /**
   * Entries commit in bunches, and a write would wait while as many new ones are judged. A timer
   * that a task sets runs only after the loop has read its sockets.
   */
  void yieldOnce() {
    isYielding = hasBacklog;
    if (isYielding) {
      loop.execute(() -> loop.schedule(Duration.ZERO, this::goOn));
    }
  }

  private void goOn() {
    isYielding = false;
    onWaited.run();
  }

  /** Whether the entry at a position may enter the log now, given the visible cut's position. */
  boolean mayEnter(long position, long visible) {
    long now = host.nanoTime();
    if (visible > shown) {
      recentlyShown =
          recentlyShown * StrictMath.exp((shownAt - now) / LEAD_NANOS) + (visible - shown);
      shown = visible;
      shownAt = now;
    }
    boolean isAhead =
        hasBacklog
            && position - shown > LEAST_LEAD + recentlyShown
            && now - shownAt < STANDSTILL_NANOS;
    if (isAhead && !hasTimer) {
      hasTimer = true;
      loop.schedule(
          LOOK_AGAIN,
          () -> {
            hasTimer = false;
            onWaited.run();
          });
    }
    return !isAhead && !isYielding;
  }
}
