package feedshift.log.mirror;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;

/**
 * Gives the backlog of an outage a lower priority than the leader's own appends. It enters the log
 * in small entries, and the loop rests after each. See journal/catching-up.md.
 */
final class BacklogPace {
  /** So many events hold up a replica's loop for a millisecond or two. */
  static final int EVENTS_PER_ENTRY = 1024;

  /** Judging is about half of what an entry costs the leader's loop. */
  private static final int RESTS_PER_JUDGMENT = 2;

  private static final long OUTAGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A judgment that took long was interrupted, and needs no longer rest. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(5).toNanos();

  private final Host host;
  private final Loop loop;
  private final Runnable onRested;
  private long answeredAt;
  private long judgingSince;
  private boolean isResting;

  /** A new leader may have taken over in the middle of one. */
  private boolean hasBacklog = true;

  BacklogPace(Host host, Loop loop, Runnable onRested) {
    this.host = host;
    this.loop = loop;
    this.onRested = onRested;
    answeredAt = host.nanoTime();
  }

  /** Takes an answer to a pull. It is level if no older event waits, and no newer one is left. */
  void answered(boolean isLevel) {
    long now = host.nanoTime();
    hasBacklog = now - answeredAt > OUTAGE_NANOS || (hasBacklog && !isLevel);
    answeredAt = now;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Whether the next entry may be judged now. */
  boolean tryBegin() {
    judgingSince = host.nanoTime();
    return !isResting;
  }

  void judged() {
    long rest = Math.min(RESTS_PER_JUDGMENT * (host.nanoTime() - judgingSince), LONGEST_REST_NANOS);
    if (hasBacklog && rest > 0) {
      isResting = true;
      loop.schedule(
          Duration.ofNanos(rest),
          () -> {
            isResting = false;
            onRested.run();
          });
    }
  }
}
