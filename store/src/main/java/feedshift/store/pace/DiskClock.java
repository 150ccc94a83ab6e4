package feedshift.store.pace;

import feedshift.runtime.Host;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the starts of bulk transfers, over all the nodes of a machine, so that only a few are in
 * the disk's queue at a time. Each transfer books a part of the time that such transfers have
 * lately taken, so a disk that slows down gets fewer.
 *
 * <p>A disk whose write cache is full stalls all writes again and again, the log's too, until that
 * cache has drained a little. So all bulk writes pause when stalls take much of their time.
 *
 * <p>Nobody holds a lock, so a node that hangs holds up no other. See journal/idle-move.md. Safe on
 * any thread.
 */
final class DiskClock {
  enum Kind {
    READ,
    WRITE,

    /** The kernel holds such writes back by itself, so a long one says nothing of the disk. */
    WRITE_BACK
  }

  /** The numbers in the shared memory. Any values are harmless, and lost updates are too. */
  private enum Field {
    NEXT_START,
    USUAL_READ_NANOS,
    USUAL_WRITE_NANOS,
    WRITES_PAUSED_UNTIL,
    EARNED_PAUSE_NANOS,
    MEDIAN_WRITE_NANOS,
    STALLED_NANOS,
    LAST_WRITE_ENDED;

    long offset() {
      return (long) Long.BYTES * ordinal();
    }
  }

  private static final VarHandle NUMBER = ValueLayout.JAVA_LONG.varHandle();

  private static final long LEAST_USUAL_NANOS = TimeUnit.MICROSECONDS.toNanos(50);
  private static final long MOST_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The usual time follows about so many transfers. */
  private static final int SMOOTHING = 16;

  /** One slow transfer counts as no more than so many usual times. */
  private static final int MOST_COUNTED = 4;

  /** A write that takes more than so many times the median has stalled. */
  private static final int STALL_FACTOR = 6;

  /** Short writes lower the median, and the log hardly feels a delay below this. */
  private static final long LEAST_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** Each write moves the median toward its own time by this part. */
  private static final int MEDIAN_STEP = 64;

  /**
   * A sound disk stalls a few times a second too, and to pause for each would halve its speed. So
   * stalls add up, a part of the time outside pauses comes off, and a pause needs a sum this large.
   */
  private static final long TOLERATED_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int FORGIVEN_PART = 8;

  /** A pause is so many times as long as its stall, so that few of the log's syncs meet one. */
  private static final int PAUSE_FACTOR = 50;

  /**
   * Pauses are paid from what earlier writes have earned. So a disk that always stalls costs only
   * two more seconds for each gigabyte, and a small move hardly pauses.
   */
  private static final long EARNED_PER_WRITE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MOST_EARNED_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A time that is further ahead was set by another clock, as in a container. */
  private static final long MOST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Host host;
  private final MemorySegment shared;

  DiskClock(Host host) {
    this.host = host;
    shared = host.diskBoard();
  }

  /** Runs a transfer in its turn, with so many under way on the machine on average. */
  void run(Kind kind, double depth, Runnable transfer) {
    Field usualTime = kind == Kind.READ ? Field.USUAL_READ_NANOS : Field.USUAL_WRITE_NANOS;
    long t0 = host.nanoTime();
    if (kind != Kind.READ) {
      host.rest(nanosUntil(get(Field.WRITES_PAUSED_UNTIL), host.nanoTime()));
    }
    long t1 = host.nanoTime();
    host.rest(book((long) (usualNanos(usualTime) / depth)));
    long began = host.nanoTime();
    transfer.run();
    long took = host.nanoTime() - began;
    int c = kind == Kind.READ ? 0 : 8;
    feedshift.runtime.Lab.add(c, 1);
    feedshift.runtime.Lab.add(c + 1, took);
    feedshift.runtime.Lab.add(c + 2, began - t1);
    feedshift.runtime.Lab.add(c + 3, t1 - t0);
    feedshift.runtime.Lab.add(c + 4, took > LEAST_STALL_NANOS ? took / 1000000 : 0);
    long usual = usualNanos(usualTime);
    set(usualTime, usual + (Math.min(took, MOST_COUNTED * usual) - usual) / SMOOTHING);
    if (kind == Kind.WRITE) {
      pauseAfter(isStallAmongMany(took) ? took : 0);
    }
  }

  private boolean isStallAmongMany(long took) {
    long median = usualNanos(Field.MEDIAN_WRITE_NANOS);
    set(Field.MEDIAN_WRITE_NANOS, median + Long.signum(took - median) * median / MEDIAN_STEP);
    boolean isStall = took > Math.max(LEAST_STALL_NANOS, STALL_FACTOR * median);
    long now = host.nanoTime();
    long passed =
        Math.min(since(Field.LAST_WRITE_ENDED, now), since(Field.WRITES_PAUSED_UNTIL, now));
    set(Field.LAST_WRITE_ENDED, now);
    long before = Math.clamp(get(Field.STALLED_NANOS), 0, 2 * TOLERATED_STALL_NANOS);
    long stalled = Math.max(0, before - passed / FORGIVEN_PART) + (isStall ? took : 0);
    set(Field.STALLED_NANOS, stalled);
    return isStall && stalled > feedshift.runtime.Lab.get(5, 50) * 1_000_000;
  }

  private long since(Field moment, long now) {
    long ahead = get(moment) - now;
    return ahead > MOST_WAIT_NANOS ? Long.MAX_VALUE : Math.max(0, -ahead);
  }

  private long usualNanos(Field field) {
    return Math.clamp(get(field), LEAST_USUAL_NANOS, MOST_USUAL_NANOS);
  }

  /** Takes the next so many nanoseconds of the disk, and returns the wait for them. */
  private long book(long nanos) {
    while (true) {
      long next = get(Field.NEXT_START);
      long now = host.nanoTime();
      long wait = nanosUntil(next, now);
      if (NUMBER.compareAndSet(shared, Field.NEXT_START.offset(), next, now + wait + nanos)) {
        return wait;
      }
    }
  }

  /** All the writes that are under way meet the same stall, and only the first one pauses. */
  private void pauseAfter(long stallNanos) {
    long now = host.nanoTime();
    long earned = Math.clamp(get(Field.EARNED_PAUSE_NANOS), 0, MOST_EARNED_NANOS);
    long pause = Math.min(PAUSE_FACTOR * stallNanos, Math.min(earned, LONGEST_PAUSE_NANOS));
    if (pause > 0 && nanosUntil(get(Field.WRITES_PAUSED_UNTIL), now) == 0) {
      set(Field.WRITES_PAUSED_UNTIL, now + pause);
      earned -= pause;
      feedshift.runtime.Lab.add(16, pause);
    }
    set(Field.EARNED_PAUSE_NANOS, earned + EARNED_PER_WRITE_NANOS);
  }

  private static long nanosUntil(long time, long now) {
    return time - now > MOST_WAIT_NANOS ? 0 : Math.max(0, time - now);
  }

  private long get(Field field) {
    return (long) NUMBER.getVolatile(shared, field.offset());
  }

  private void set(Field field, long value) {
    NUMBER.setVolatile(shared, field.offset(), value);
  }
}
