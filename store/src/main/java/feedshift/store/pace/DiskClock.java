package feedshift.store.pace;

import feedshift.runtime.Host;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the starts of bulk transfers, over all the nodes of a machine, so that only a few are in
 * the disk's queue at a time. Each transfer books a part of the time that such transfers have
 * lately taken, so a disk that slows down gets fewer. Nobody holds a lock, so a thread that has no
 * core, or a node that hangs, holds up no other. See journal/idle-move.md. Safe on any thread.
 */
final class DiskClock {
  enum Kind {
    READ,
    WRITE
  }

  private static final VarHandle NUMBER = ValueLayout.JAVA_LONG.varHandle();

  /** Where the shared memory has the time at which the next transfer may start. */
  private static final long NEXT_START = 0;

  /** Where it has the usual time of a transfer, for each kind. */
  private static final long USUAL_NANOS = Long.BYTES;

  private static final long LEAST_USUAL_NANOS = TimeUnit.MICROSECONDS.toNanos(50);
  private static final long MOST_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The usual time follows about so many transfers. */
  private static final int SMOOTHING = 16;

  /** One stall of the disk, or a wait for a core, counts as no more than so many usual times. */
  private static final int MOST_COUNTED = 4;

  /** A start that is further ahead was booked by another clock, as in a container. */
  private static final long MOST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Host host;
  private final MemorySegment shared;

  DiskClock(Host host) {
    this.host = host;
    shared = host.diskBoard();
  }

  /** Runs a transfer in its turn, with so many under way on the machine on average. */
  void run(Kind kind, double depth, Runnable transfer) {
    long usualAt = USUAL_NANOS + (long) Long.BYTES * kind.ordinal();
    long wait = book((long) (usualNanos(usualAt) / depth));
    if (wait > 0) {
      host.rest(wait);
    }
    long began = host.nanoTime();
    transfer.run();
    long usual = usualNanos(usualAt);
    long took = Math.min(host.nanoTime() - began, MOST_COUNTED * usual);
    NUMBER.setVolatile(shared, usualAt, usual + (took - usual) / SMOOTHING);
  }

  private long usualNanos(long at) {
    return Math.clamp((long) NUMBER.getVolatile(shared, at), LEAST_USUAL_NANOS, MOST_USUAL_NANOS);
  }

  /** Takes the next so many nanoseconds of the disk, and returns the wait for them. */
  private long book(long nanos) {
    while (true) {
      long next = (long) NUMBER.getVolatile(shared, NEXT_START);
      long now = host.nanoTime();
      long wait = next - now > MOST_WAIT_NANOS ? 0 : Math.max(0, next - now);
      if (NUMBER.compareAndSet(shared, NEXT_START, next, now + wait + nanos)) {
        return wait;
      }
    }
  }
}
