package feedshift.core.watch;

import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Leaves a replica that keeps bringing news, but late, as one behind a slow link to its leader
 * does. Its own answers cannot show that, so another replica is asked how far it has got. A source
 * that is not as far a second later is left for that one. Use it on one loop.
 */
public final class SourceCheck {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier nanos;
  private final IntConsumer askOther;
  private final IntConsumer turnTo;
  private long waitsSince;
  private int checks;
  private int other;
  private long othersEnd;

  /** {@code askOther} gets the number of the check, so that the other replicas can take turns. */
  public SourceCheck(LongSupplier nanos, IntConsumer askOther, IntConsumer turnTo) {
    this.nanos = nanos;
    this.askOther = askOther;
    this.turnTo = turnTo;
    waitsSince = nanos.getAsLong();
  }

  /** The source has brought news, and has nothing beyond this position. */
  public void sourceEndsAt(long end) {
    if (nanos.getAsLong() - waitsSince < PATIENCE_NANOS) {
      return;
    }
    waitsSince = nanos.getAsLong();
    if (end < othersEnd) {
      turnTo.accept(other);
    }
    othersEnd = 0;
    askOther.accept(checks++);
  }

  public void otherEndsAt(int replica, long end) {
    waitsSince = nanos.getAsLong();
    other = replica;
    othersEnd = end;
  }
}
