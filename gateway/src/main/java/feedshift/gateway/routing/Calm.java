package feedshift.gateway.routing;

/**
 * Whether replicas stall so rarely that a tie is not worth its messages. A hedge then catches the
 * few calls that meet a stall, and they are too few to set the p99.
 */
final class Calm {
  private static final long STALL_NANOS = 5_000_000;
  private static final double CALLS_REMEMBERED = 2000;
  private static final double CALM_BELOW = 0.01;

  /** Calm must be shown first, which takes 1,400 calls. */
  private double stallsPerCall = 2 * CALM_BELOW;

  void called() {
    stallsPerCall *= 1 - 1 / CALLS_REMEMBERED;
  }

  /** Takes by how much an answer was slower than twice the median. */
  void answered(long excessNanos) {
    if (excessNanos > STALL_NANOS) {
      stallsPerCall += 1 / CALLS_REMEMBERED;
    }
  }

  boolean holds() {
    return stallsPerCall < CALM_BELOW;
  }
}
