package feedshift.store;

import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Holds background work to the share of time that control allows and the machine has room for. */
final class Throttle {
  private static final long LEAST_REST_NANOS = 500_000;

  /** Time spent waiting for a core or a disk is no reason to rest longer. */
  private static final long MOST_COUNTED_NANOS = 10_000_000;

  private final Host host;
  private final @Nullable Throttle whole;
  private volatile double pace = 1;
  private volatile boolean mindsMachine;

  Throttle(Host host) {
    this(host, null);
  }

  private Throttle(Host host, @Nullable Throttle whole) {
    this.host = host;
    this.whole = whole;
  }

  /** A view that leaves control's pace out, and so slows work only on a shared machine. */
  Throttle machineOnly() {
    return new Throttle(host, this);
  }

  void setPace(double pace, boolean mindsMachine) {
    this.pace = pace;
    this.mindsMachine = mindsMachine;
  }

  /** The part of its time that background work may take now, above 0 and up to 1. */
  double share() {
    boolean minds = whole == null ? mindsMachine : whole.mindsMachine;
    return Math.min(pace, minds ? host.roomForBackground() : 1);
  }

  /** How long to rest after working this long. */
  long restAfter(long workNanos) {
    return (long) (workNanos * (1 / share() - 1));
  }

  /** A pacer for one task on one thread. */
  Pacer pacer(BooleanSupplier cancelled) {
    Pacer canceller = unpaced(cancelled);
    return new Pacer() {
      private long resumed = host.nanoTime();

      @Override
      public void step() {
        canceller.step();
        long worked = host.nanoTime() - resumed;
        if (worked >= LEAST_REST_NANOS) {
          long rest = restAfter(Math.min(worked, MOST_COUNTED_NANOS));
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
