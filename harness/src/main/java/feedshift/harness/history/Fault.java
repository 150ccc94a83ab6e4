package feedshift.harness.history;

import org.jspecify.annotations.Nullable;

/**
 * A time in which something was broken on purpose. It ends when all is up and ready again.
 *
 * @param dc the only data center whose calls may fail, or null for both
 * @param oldDisks for a loss, the old disks on which the data center went on serving, if it did
 */
public record Fault(
    String kind,
    Reach reach,
    long start,
    long end,
    @Nullable Integer dc,
    @Nullable OldDisks oldDisks) {
  public Fault(String kind, Reach reach, long start, long end) {
    this(kind, reach, start, end, null);
  }

  public Fault(String kind, Reach reach, long start, long end, @Nullable Integer dc) {
    this(kind, reach, start, end, dc, null);
  }

  /**
   * Disks that hold all that was acknowledged before {@code copiedAt}. They served from {@code
   * vouchedAt} to the end of the loss.
   */
  public record OldDisks(long copiedAt, long vouchedAt) {}

  /** What a fault excuses. None excuses a wrong answer, or a stale one in an event's home. */
  public enum Reach {
    /** A minority of each group is down. Calls may fail or be slow. */
    MINORITY,
    /** The link is cut. Events stay in their home, and a session's reads may fail. */
    PARTITION,
    /**
     * A partition in which live writes went past the peak that the cluster is sized for, so its
     * catch-up may take longer: see {@link CatchUps}. Bulk writes never count for that, since the
     * system has to slow them.
     */
    OVERLOADED_PARTITION,
    /** A majority or all of some group is down. Calls may fail, and events stay in their home. */
    OUTAGE,
    /**
     * One data center's nodes are slow, full or stuck. Its calls may fail, but it is never stale.
     */
    STALL,
    /**
     * One data center's last moments before it loses its disks. See {@link Losses}. An outage of
     * that side follows.
     */
    LOSS,
    /**
     * The moment, within such an outage, at which a side that has served again is refilled. Its
     * last answers hold, but their sessions may be told of a loss.
     */
    REFILL,
    /**
     * The moment at which a side is refilled from its own logs. All its answers hold, but any
     * earlier session may be told of a loss, and its exports start over.
     */
    LONE_REFILL
  }

  private static final long CATCH_UP = 10 * Exchange.SECOND;
  private static final long RECOVERY = 3 * Exchange.SECOND;

  boolean separates() {
    return reach != Reach.MINORITY;
  }

  /** When the data centers have to agree again: ten seconds for each minute apart. */
  public long caughtUp() {
    return end + CATCH_UP * Math.max(1, Math.ceilDiv(end - start, 60 * Exchange.SECOND));
  }

  boolean hits(Exchange exchange) {
    return dc == null || dc == exchange.dc();
  }

  boolean excusesDelayOf(Exchange exchange) {
    if (reach == Reach.LOSS && Losses.mayBeVoidedBy(this, exchange)) {
      return true;
    }
    if (exchange.end() < start) {
      return false;
    }
    if (separates() && exchange.call().mayWaitForOtherSide()) {
      return exchange.start() <= caughtUp();
    }
    boolean cutsOnlyTheLink = reach == Reach.PARTITION || reach == Reach.OVERLOADED_PARTITION;
    return !cutsOnlyTheLink && hits(exchange) && exchange.start() <= end + RECOVERY;
  }
}
