package feedshift.log.recovery;

import feedshift.core.api.DcApi.Loss;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.Partition;
import feedshift.log.partition.StreamChecksum;
import feedshift.runtime.Refused;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What control and the other data center know of a partition's home stream. If two replicas lose
 * saved events, the log contradicts them, and must not hand out those offsets again. Thread-safe.
 */
public final class ExternalHighWatermarks {
  private static final Logger LOG = LoggerFactory.getLogger(ExternalHighWatermarks.class);
  private static final String DIVERGED =
      "the other data center holds other events at the same offsets, so this log has lost saved events";
  static final String ABANDONED =
      "its log has taken events on old disks, and control is of another history";
  private static final String SHORT =
      "its log lacks events that were saved, as control or the other data center knows";

  private final Partition partition;
  private final AtomicLong furthest = new AtomicLong();
  private volatile long provenMissing;

  /** Why the log is known to be of another history, or null. */
  private volatile @Nullable String divergence;

  private volatile boolean hasHeardControl;

  public ExternalHighWatermarks(Partition partition) {
    this.partition = partition;
  }

  /** Someone has seen the home stream committed up to here. */
  public void saw(long position) {
    furthest.accumulateAndGet(position, Math::max);
  }

  /** Control has said how far it has seen the home stream. */
  public void controlSaw(long position) {
    saw(position);
    hasHeardControl = true;
  }

  /** Whether control has been heard, and nobody knows of more than a log that ends here. */
  public boolean confirm(LogPoint end) {
    return hasHeardControl && objectionTo(end) == null;
  }

  /** The same on another thread. The end is read last, or a sound log could seem to trail. */
  public boolean confirmGrowing(Supplier<LogPoint> end) {
    if (!hasHeardControl || hasDiverged()) {
      return false;
    }
    long seen = furthest.get();
    return partition.homePosition(end.get().place()) >= seen;
  }

  public boolean hasHeardControl() {
    return hasHeardControl;
  }

  boolean hasDiverged() {
    return divergence != null;
  }

  long furthest() {
    return furthest.get();
  }

  /** A majority of the replicas have less than this position, which someone had seen before. */
  void provenMissing(long position) {
    provenMissing = position;
  }

  /** The other data center has been refilled from this one, so its earlier word is void. */
  void forget() {
    furthest.set(0);
    provenMissing = 0;
    divergence = null;
  }

  /** Refuses, if the mirror's checksum of the home stream is not this log's. */
  public void compare(long theirChecksum, long ownChecksum) {
    if (StreamChecksum.differ(theirChecksum, ownChecksum)) {
      diverge(DIVERGED);
      throw new Refused(Refused.Reason.FAILED, DIVERGED);
    }
  }

  void diverge(String why) {
    if (divergence == null) {
      LOG.warn("Partition {} takes no more writes: {}", partition.number(), why);
      divergence = why;
    }
  }

  /**
   * Why a leader whose log ends here must not append, or null. A deposed leader is short too, and
   * loses nothing by refusing.
   */
  public @Nullable String objectionTo(LogPoint end) {
    String why = divergence;
    if (why != null) {
      return why;
    }
    return partition.homePosition(end.place()) < furthest.get() ? SHORT : null;
  }

  /** The loss that is certain, for a log that ends here, or null. */
  @Nullable Loss lossAt(LogPoint end) {
    String why = divergence;
    if (why != null) {
      return new Loss(Loss.FOR_GOOD, why);
    }
    long missing = provenMissing;
    return partition.homePosition(end.place()) < missing ? new Loss(missing, SHORT) : null;
  }
}
