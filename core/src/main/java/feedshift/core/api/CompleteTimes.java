package feedshift.core.api;

import feedshift.runtime.LeftOutIfNull;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * When a data center was last seen to have all that was saved. A node holds these as times of its
 * own monotonic clock, and sends them as ages, so that no two clocks are ever compared.
 *
 * @param abroad when it last had all of the other's events
 * @param ticks one time for each of the last seconds in which it had all events, oldest first
 * @param ticksAlone the same without regard to an abandoned side, or null if there is none
 */
public record CompleteTimes(
    long abroad, long[] ticks, @LeftOutIfNull long @Nullable [] ticksAlone) {
  /** How many seconds are remembered. */
  public static final int TICKS = 150;

  /** The times of a data center that was never behind until the given millisecond. */
  public static CompleteTimes upTo(long millis) {
    long[] ticks = new long[TICKS];
    Arrays.setAll(ticks, index -> millis - 1000L * (TICKS - 1 - index));
    return new CompleteTimes(millis, ticks, null);
  }

  /** The last seconds in which it had all events that it still waits for. */
  public long[] awaitedTicks() {
    return ticksAlone == null ? ticks : ticksAlone;
  }

  /** Turns times into their ages at the given millisecond, and such ages back into times. */
  public CompleteTimes before(long millis) {
    return new CompleteTimes(
        millis - abroad,
        before(millis, ticks),
        ticksAlone == null ? null : before(millis, ticksAlone));
  }

  private static long[] before(long millis, long[] times) {
    return Arrays.stream(times).map(time -> millis - time).toArray();
  }

  /** The best of two accounts, each of which can only have missed times. */
  public CompleteTimes later(CompleteTimes other) {
    return new CompleteTimes(
        Math.max(abroad, other.abroad),
        other.ticks[0] >= ticks[0] ? other.ticks : ticks,
        other.awaitedTicks()[0] >= awaitedTicks()[0] ? other.ticksAlone : ticksAlone);
  }
}
