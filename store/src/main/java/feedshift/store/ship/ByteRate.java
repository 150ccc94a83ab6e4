package feedshift.store.ship;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Spaces out the pieces that a node sends, or those that it receives. The node's loop owns it. */
final class ByteRate {
  /** At full pace. It leaves most of a 10 Gbit/s link and of an SSD to reads. */
  static final double BYTES_PER_SECOND = 256 << 20;

  private final LongSupplier clock;
  private final DoubleSupplier pace;
  private long freeAt;

  /** Takes the pace of the node's background work, above 0 and up to 1. */
  ByteRate(LongSupplier clock, DoubleSupplier pace) {
    this.clock = clock;
    this.pace = pace;
    freeAt = clock.getAsLong();
  }

  /** Books the next turn, and returns the wait for it. Idle time is not saved up. */
  Duration book(int bytes) {
    long now = clock.getAsLong();
    long wait = Math.max(0, freeAt - now);
    freeAt = now + wait + (long) (1e9 * bytes / (BYTES_PER_SECOND * pace.getAsDouble()));
    return Duration.ofNanos(wait);
  }
}
