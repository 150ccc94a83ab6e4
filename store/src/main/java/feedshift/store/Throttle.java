package feedshift.store;

import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;

/** Holds background work to the share of time that control allows and the machine has room for. */
final class Throttle {
  private static final long LEAST_REST_NANOS = 500_000;

  /** Time spent waiting for a core or a disk is no reason to rest longer. */
  private static final long MOST_COUNTED_NANOS = 10_000_000;

  /** What all the views of one throttle share. */
  private static final class Orders {
    volatile double pace = 1;
    volatile boolean mindsMachine;
    volatile boolean isHarmless;
  }

  private final Host host;
  private final Orders orders;
  private final double leastPace;

  Throttle(Host host) {
    this(host, new Orders(), 0);
  }

  private Throttle(Host host, Orders orders, double leastPace) {
    this.host = host;
    this.orders = orders;
    this.leastPace = leastPace;
  }

  /**
   * A view in which control's pace has a floor. A shared machine can still slow the work further.
   */
  Throttle atLeast(double pace) {
    return new Throttle(host, orders, pace);
  }

  void setPace(double pace, boolean mindsMachine) {
    orders.pace = pace;
    orders.mindsMachine = mindsMachine;
  }

  /** The part of its time that background work may take now, above 0 and up to 1. */
  double share() {
    double pace = Math.max(orders.pace, leastPace);
    return Math.min(pace, orders.mindsMachine ? host.roomForBackground() : 1);
  }

  /** How long to rest after working this long. */
  long restAfter(long workNanos) {
    return (long) (workNanos * (1 / share() - 1));
  }

  /**
   * Says whether the node has a machine to itself and serves no reads. Its own computing and
   * writing then harm nobody, and only what it asks of the log is paced.
   */
  void setHarmless(boolean isHarmless) {
    orders.isHarmless = isHarmless;
  }

  boolean isHarmless() {
    return orders.isHarmless;
  }

  /** A pacer for one task on one thread, which uses only this node's processors and disk. */
  Pacer pacer(BooleanSupplier cancelled) {
    Pacer canceller = unpaced(cancelled);
    return new Pacer() {
      private long resumed = host.nanoTime();

      @Override
      public void step() {
        canceller.step();
        long worked = host.nanoTime() - resumed;
        if (worked >= LEAST_REST_NANOS) {
          long rest = orders.isHarmless ? 0 : restAfter(Math.min(worked, MOST_COUNTED_NANOS));
          if (rest > 0) {
            host.rest(rest);
          }
          resumed = host.nanoTime();
        }
      }
    };
  }

  static Pacer unpaced(BooleanSupplier cancelled) {
    return () -> {
      if (cancelled.getAsBoolean()) {
        throw new CancellationException();
      }
    };
  }
}
