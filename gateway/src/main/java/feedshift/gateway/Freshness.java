package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.Role;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Keeps stale cuts from being shown. Under a fault or an overload the visible cut trails what is
 * saved, so the gateway itself samples how far both data centers' logs reach.
 *
 * <p>The other side's events are not waited for while the two are <em>parted</em>: during a
 * partition or an outage there, and the catch-up after it. Its silence is counted in samples of the
 * home log and not in seconds, so that a stall on this side is never taken for a partition.
 */
final class Freshness {
  private static final long PROMISE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long SILENT_SAMPLES = Duration.ofMillis(1500).dividedBy(LogSampler.PERIOD);

  /** A link that answers this gateway but brings no event for so long is cut for other nodes. */
  private static final long STUCK_SAMPLES = Duration.ofSeconds(10).dividedBy(LogSampler.PERIOD);

  /** The promised ten seconds, less the time that it takes to notice the link's return. */
  private static final long CATCH_UP_NANOS = Duration.ofSeconds(9).toNanos();

  /** After a longer partition, the catch-up has no promised end. */
  private static final long SHORT_PARTITION_NANOS = Duration.ofMinutes(1).toNanos();

  private final GatewayNode node;
  private final LogSampler home;
  private final LogSampler abroad;
  private long silentSamples;
  private long stuckSamples;
  private long mirroredEvents;
  private long firstCutOffAt;
  private long lastCutOffAt;
  private volatile boolean isParted;
  private volatile boolean isCutOff;

  Freshness(GatewayNode node, Loop loop) {
    this.node = node;
    home = new LogSampler(node, loop, node.dc(), this::reviewLink);
    abroad = new LogSampler(node, loop, node.dc().other(), () -> silentSamples = 0);
  }

  /** Whether the cut surely holds every event that is due after three seconds. Thread-safe. */
  boolean holdsAt(Cut cut) {
    long due = node.host().nanoTime() - PROMISE_NANOS;
    return home.holdsAllBefore(due, cut) && (isParted || abroad.holdsAllBefore(due, cut));
  }

  /**
   * Whether a session that arrived by the given time names events that were never saved here: the
   * cut holds all that their home had saved by then, and still lacks them. Thread-safe.
   */
  boolean disproves(Session session, long arrivedNanos, Cut cut) {
    return (home.holdsAllBefore(arrivedNanos, cut) && session.lacks(cut, node.dc()))
        || (abroad.holdsAllBefore(arrivedNanos, cut) && session.lacks(cut, node.dc().other()));
  }

  /** Whether the other side's events have stopped coming. Thread-safe. */
  boolean isCutOff() {
    return isCutOff;
  }

  /** Call once, on the shared loop. */
  void sample() {
    home.sample();
    if (node.layout().nodes(node.dc().other(), Role.LOG).length == 0) {
      isParted = true;
      silentSamples = SILENT_SAMPLES;
    } else {
      abroad.sample();
    }
  }

  private void reviewLink() {
    long now = node.host().nanoTime();
    Cut cut = node.safeCut();
    long mirrored =
        IntStream.range(0, node.layout().partitions())
            .mapToLong(number -> cut.positions()[node.layout().stream(node.dc().other(), number)])
            .sum();
    // A cut that trails at home too is held up on this side, and says nothing about the link.
    boolean isStuck =
        mirrored == mirroredEvents
            && !abroad.holdsAllBefore(now - PROMISE_NANOS / 2, cut)
            && home.holdsAllBefore(now - PROMISE_NANOS, cut);
    mirroredEvents = mirrored;
    stuckSamples = isStuck ? stuckSamples + 1 : 0;
    isCutOff = ++silentSamples > SILENT_SAMPLES || stuckSamples > STUCK_SAMPLES;
    if (isCutOff) {
      firstCutOffAt = isParted ? firstCutOffAt : now;
      lastCutOffAt = now;
      isParted = true;
    } else if (isParted) {
      boolean hasCaughtUp =
          abroad.holdsAllBefore(now - Math.min(now - lastCutOffAt, PROMISE_NANOS / 2), cut);
      boolean isOverdue =
          lastCutOffAt - firstCutOffAt <= SHORT_PARTITION_NANOS
              && now - lastCutOffAt > CATCH_UP_NANOS;
      isParted = !hasCaughtUp && !isOverdue;
    }
  }
}
