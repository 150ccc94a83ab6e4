package feedshift.gateway;

import feedshift.core.FlowApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Holds a surge of live batches to the pace of an import while the other data center is away, since
 * that side must apply a minute's events in ten seconds. Small writes never wait, and neither do
 * batches at twice their earlier rate plus the other side's, which is what a failover brings. Use
 * it on one loop.
 */
final class PartedBatches {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_WAIT_NANOS = SECOND;

  /** For how long an allowance that was not used is kept. */
  private static final long BURST_NANOS = 2 * SECOND;

  /** A longer partition may be the other side's outage, which must not cap this one for days. */
  private static final long REFUSES_FOR_NANOS = 60 * SECOND;

  /** So few are one user's action, however long their texts. */
  private static final int MOST_EVENTS_NEVER_REFUSED = 5;

  private static final int USUAL_SECONDS = 60;

  /** A partition is noticed this late, so the last seconds before that are not usual ones. */
  private static final int UNNOTICED_SECONDS = 3;

  private static final double FAILOVER_FACTOR = 2;

  /** A second's batches, as the stores' time, and this gateway's part of its mirrored events. */
  private record Traffic(double batchNanos, double mirrored) {}

  private record Waiting(
      long assumedNanos, int events, long since, Runnable pass, Runnable refuse) {}

  private final BooleanSupplier isParted;
  private final LongSupplier mirroredEvents;
  private final int gateways;

  /** The last seconds in which the two sides were connected, oldest first. */
  private final List<Traffic> seconds = new ArrayList<>();

  private final List<Waiting> waiting = new ArrayList<>();
  private Traffic usual = new Traffic(0, 0);
  private long secondBegan;
  private long batchNanos;
  private long mirroredBefore = -1;
  private long connectedAt;
  private long nextAt;

  /** Takes how many of the other side's events this one shows, which is -1 until that is known. */
  PartedBatches(BooleanSupplier isParted, LongSupplier mirroredEvents, int gateways, long now) {
    this.isParted = isParted;
    this.mirroredEvents = mirroredEvents;
    this.gateways = gateways;
    secondBegan = now;
    connectedAt = now;
    nextAt = now - BURST_NANOS;
  }

  /** Runs one of the two tasks, now or in a later {@link #tick}. */
  void admit(long assumedNanos, int events, long now, Runnable pass, Runnable refuse) {
    if (assumedNanos <= FlowApi.SMALL_WRITE_NANOS) {
      pass.run();
    } else if (!isParted.getAsBoolean()) {
      batchNanos += assumedNanos;
      pass.run();
    } else if (waiting.isEmpty() && nextAt - now <= 0) {
      charge(assumedNanos, events, now);
      pass.run();
    } else {
      waiting.add(new Waiting(assumedNanos, events, now, pass, refuse));
    }
  }

  /** The smallest batches go first, so that a modest caller is not refused for a heavy one. */
  void tick(long now) {
    boolean isAway = isParted.getAsBoolean();
    connectedAt = isAway ? connectedAt : now;
    if (now - secondBegan >= SECOND) {
      endSecond(isAway, now);
    }
    // Without a usual rate, nothing says that this is a surge.
    boolean mayRefuse = seconds.size() > UNNOTICED_SECONDS && now - connectedAt < REFUSES_FOR_NANOS;
    List<Waiting> all =
        waiting.stream().sorted(Comparator.comparingLong(Waiting::assumedNanos)).toList();
    waiting.clear();
    for (Waiting batch : all) {
      if (!isAway) {
        batch.pass.run();
      } else if (nextAt - now <= 0) {
        charge(batch.assumedNanos, batch.events, now);
        batch.pass.run();
      } else if (now - batch.since < LONGEST_WAIT_NANOS) {
        waiting.add(batch);
      } else if (mayRefuse && batch.events > MOST_EVENTS_NEVER_REFUSED) {
        batch.refuse.run();
      } else {
        charge(batch.assumedNanos, batch.events, now);
        batch.pass.run();
      }
    }
  }

  private void charge(long assumedNanos, int events, long now) {
    double nanosPerSecond =
        FlowApi.PARTED_SHARE * SECOND / gateways
            + FAILOVER_FACTOR * usual.batchNanos
            + usual.mirrored * assumedNanos / events;
    long debt = Math.clamp(nextAt - now, -BURST_NANOS, LONGEST_WAIT_NANOS / 2);
    nextAt = now + debt + (long) (assumedNanos / nanosPerSecond * SECOND);
  }

  private void endSecond(boolean isAway, long now) {
    long mirrored = mirroredEvents.getAsLong();
    double length = (double) (now - secondBegan) / SECOND;
    if (!isAway && mirroredBefore >= 0) {
      seconds.add(
          new Traffic(batchNanos / length, (mirrored - mirroredBefore) / length / gateways));
      if (seconds.size() > USUAL_SECONDS + UNNOTICED_SECONDS) {
        seconds.removeFirst();
      }
      List<Traffic> known = seconds.subList(0, Math.max(0, seconds.size() - UNNOTICED_SECONDS));
      usual =
          new Traffic(
              known.stream().mapToDouble(Traffic::batchNanos).average().orElse(0),
              known.stream().mapToDouble(Traffic::mirrored).average().orElse(0));
    }
    secondBegan = now;
    batchNanos = 0;
    mirroredBefore = mirrored;
  }
}
