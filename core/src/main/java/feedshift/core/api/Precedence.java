package feedshift.core.api;

import feedshift.core.api.DcState.Refill;
import java.util.List;

/**
 * What decides which data center goes on, when the two do not name each other's histories.
 *
 * @param peer as {@link DcState#peerLineage}
 * @param refills how many refills of either side it knows of
 * @param isLone whether it abandoned the other side by a refill that had no source
 */
public record Precedence(long lineage, long peer, int refills, boolean isLone) {
  /** A refill with no source counts as one of each side. */
  private static final int REFILLS_OF_A_LONE_ONE = 2;

  /** A bit of {@link DcState#version}, which every release stores and passes on. */
  private static final long LONE_MARK = 1L << Integer.SIZE;

  private static final String ABANDONED = "it was abandoned";
  private static final String REFILLED = "its data is from before a refill";

  public static Precedence of(long version, long lineage, long peer, List<Refill> refills) {
    return new Precedence(
        lineage, peer, refills.size(), DcState.isAbandoned(peer) && isMarkedLone(version));
  }

  /** The version with or without the mark of a refill that had no source. It never falls. */
  public static long marked(long version, boolean isLone) {
    return isMarkedLone(version) == isLone ? version : version + LONE_MARK;
  }

  private static boolean isMarkedLone(long version) {
    return (version & LONE_MARK) != 0;
  }

  /** Whether it has recorded the other's lineage. */
  public boolean names(Precedence other) {
    return peer == other.lineage;
  }

  /**
   * Whether either has recorded some history of the other, so that both are of one cluster. Two
   * lone sides may both have lost that record.
   */
  public boolean isKinOf(Precedence other) {
    return DcState.areRelated(peer, other.lineage)
        || DcState.areRelated(other.peer, lineage)
        || (isLone && other.isLone);
  }

  /**
   * Whether the other side has gone on without this history, by an abandonment or a refill. The
   * word of a side with fewer refills does not count, since it lags or is on old disks. It is never
   * true both ways.
   */
  public boolean isLeftBehindBy(Precedence other) {
    if (!isKinOf(other) || other.names(this) || other.peer == 0) {
      return false;
    }
    if (!isTiedWith(other)) {
      return refills <= other.refills;
    }
    return defersTo(other) == other.defersTo(this) ? lineage < other.lineage : defersTo(other);
  }

  /**
   * Nobody witnesses a refill with no source, so it gains no rank over a side that had gone on
   * without its old logs.
   */
  private boolean defersTo(Precedence other) {
    return isLone
        && (DcState.isAbandoned(other.peer) || other.refills > refills - REFILLS_OF_A_LONE_ONE);
  }

  /** Whether each has gone on without the other, and the count of refills cannot decide. */
  public boolean isTiedWith(Precedence other) {
    return (refills == other.refills || defersTo(other) || other.defersTo(this))
        && peer != 0
        && !names(other)
        && !other.names(this);
  }

  /** The reason to give for a side that this one has left behind. Control's log stores it. */
  public String verdict() {
    return DcState.isAbandoned(peer) ? ABANDONED : REFILLED;
  }

  public static boolean isVerdict(String reason) {
    return reason.equals(ABANDONED) || reason.equals(REFILLED);
  }
}
