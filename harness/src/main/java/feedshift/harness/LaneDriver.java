package feedshift.harness;

import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends a lane's requests when they are due: those of its own stints, but for the ones that it has
 * passed on, and those that it has taken from others. Call it on the lane's loop.
 */
final class LaneDriver {
  /** It looks at the clock this often even with nothing to send, to see how late it runs. */
  private static final long LONGEST_WAIT_NANOS = 5_000_000;

  private static final long ON_TIME_NANOS = 3_000_000;

  /** A stint's owner must hear in time that it was taken, or both would send it. */
  private static final long LEAST_NOTICE_NANOS = 150_000_000;

  private record Open(Stint stint, Stint.Sends sends) {}

  final Lane lane;
  private final LiveWrites writes;
  private final LiveReads reads;
  private final Probes probes;
  private final Consumer<RuntimeException> onFailure;
  private final PriorityQueue<Open> open =
      new PriorityQueue<>(Comparator.comparingLong(it -> it.sends.nextDue()));
  private final Set<Stint> passedOn = new HashSet<>();
  private Stint nextOwn;
  private long plannedAt;
  private volatile long lateNanos;
  private volatile boolean isStopped;

  LaneDriver(
      Lane lane,
      SplittableRandom random,
      EpochWatch epochs,
      OwnWrites ownWrites,
      Consumer<Probes.Outcome> judgeLater,
      Consumer<RuntimeException> onFailure) {
    this.lane = lane;
    this.onFailure = onFailure;
    reads = new LiveReads(lane, random, epochs, ownWrites);
    probes = new Probes(lane, judgeLater);
    writes = new LiveWrites(lane, random, this::onSaved);
    nextOwn = new Stint(lane.share(), 0);
  }

  void start() {
    plannedAt = lane.now();
    sendDue();
  }

  /** Any thread may call it. */
  void stop() {
    isStopped = true;
  }

  /** Any thread may call it. */
  boolean isSettled() {
    return writes.isSettled() && reads.isSettled() && probes.isSettled();
  }

  /** For how long in all a request would have been over 3 ms late. Any thread may call it. */
  long lateNanos() {
    return lateNanos;
  }

  /** Takes on another lane's stint, unless it is too late for that. */
  boolean take(Stint stint) {
    boolean isInTime = !isStopped && stint.start() - lane.now() >= LEAST_NOTICE_NANOS;
    if (isInTime) {
      begin(stint);
    }
    return isInTime;
  }

  /** Leaves out a stint that another lane has taken, unless it has begun. */
  void passOn(Stint stint) {
    if (stint.number() >= nextOwn.number()) {
      passedOn.add(stint);
    }
  }

  /** How far the events that are this lane's to send have got. Call once it has stopped. */
  Traffic.Reach reach() {
    long low = writes.batchesOf(nextOwn).position();
    for (Open any : open) {
      if (any.sends instanceof LiveWrites.Batches batches) {
        low = Math.min(low, batches.position());
      }
    }
    return new Traffic.Reach(low, Math.max(low, writes.endOfSent()));
  }

  private void onSaved(Kind kind, long number) {
    reads.onSaved(kind, number);
    if (kind == Kind.POST) {
      probes.onPostSaved((int) number);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // only the loop writes it
  private void sendDue() {
    if (isStopped) {
      return;
    }
    long now = lane.now();
    lateNanos += Math.max(0, now - plannedAt - ON_TIME_NANOS);
    try {
      while (nextOwn.start() <= now) {
        beginOwn();
      }
      while (!isStopped && !open.isEmpty() && open.element().sends.nextDue() <= now) {
        Open next = open.remove();
        next.sends.sendNext();
        keep(next);
      }
    } catch (RuntimeException e) {
      onFailure.accept(e);
      return;
    }
    plannedAt = Math.min(now + LONGEST_WAIT_NANOS, nextOwn.start());
    plannedAt = open.isEmpty() ? plannedAt : Math.min(plannedAt, open.element().sends.nextDue());
    var _ = lane.loop().schedule(this::sendDue, plannedAt - lane.now(), TimeUnit.NANOSECONDS);
  }

  private void beginOwn() {
    if (passedOn.remove(nextOwn)) {
      lane.record(Measurements.Metric.PASSED_STINT, nextOwn.start(), 0);
    } else {
      lane.record(Measurements.Metric.KEPT_STINT, nextOwn.start(), 0);
      begin(nextOwn);
    }
    nextOwn = new Stint(lane.share(), nextOwn.number() + 1);
  }

  private void begin(Stint stint) {
    keep(new Open(stint, writes.batchesOf(stint)));
    keep(new Open(stint, reads.arrivalsOf(stint)));
  }

  private void keep(Open one) {
    if (one.sends.nextDue() < one.stint.end()) {
      open.add(one);
    }
  }
}
