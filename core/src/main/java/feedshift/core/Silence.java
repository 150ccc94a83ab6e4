package feedshift.core;

import java.time.Duration;

/**
 * Tells whether the other data center has been silent for long. Only time that this node has
 * watched without a break counts, because a node that is starved or stuck misses answers too.
 */
public final class Silence {
  /** How often {@link #isLong} is to be called. */
  public static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** A shorter break makes no call across the link time out. */
  private static final long BREAK_NANOS = Duration.ofMillis(500).toNanos();

  private final long limitNanos;
  private long since;
  private long lookedAt;

  public Silence(Duration limit, long now) {
    limitNanos = limit.toNanos();
    since = now;
    lookedAt = now;
  }

  public void end(long now) {
    since = now;
  }

  public boolean isLong(long now) {
    if (now - lookedAt > BREAK_NANOS) {
      since = now;
    }
    lookedAt = now;
    return now - since > limitNanos;
  }
}
