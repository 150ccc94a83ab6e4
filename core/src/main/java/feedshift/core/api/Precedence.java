package feedshift.core.api;

/**
 * What decides which data center goes on, when the two do not name each other's histories.
 *
 * @param peer as {@link DcState#peerLineage}
 * @param refills how many refills of either side it knows of
 */
public record Precedence(long lineage, long peer, int refills) {
  private static final String ABANDONED = "it was abandoned";
  private static final String REFILLED = "its data is from before a refill";

  /** Whether it has recorded the other's lineage. */
  public boolean names(Precedence other) {
    return peer == other.lineage;
  }

  /** Whether either has recorded some history of the other, so that both are of one cluster. */
  public boolean isKinOf(Precedence other) {
    return DcState.areRelated(peer, other.lineage) || DcState.areRelated(other.peer, lineage);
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
    return isTiedWith(other) ? lineage < other.lineage : refills <= other.refills;
  }

  /** Whether each has gone on without the other, and nothing says which one is right. */
  public boolean isTiedWith(Precedence other) {
    return refills == other.refills && peer != 0 && !names(other) && !other.names(this);
  }

  /** The reason to give for a side that this one has left behind. Control's log stores it. */
  public String verdict() {
    return DcState.isAbandoned(peer) ? ABANDONED : REFILLED;
  }

  public static boolean isVerdict(String reason) {
    return reason.equals(ABANDONED) || reason.equals(REFILLED);
  }
}
