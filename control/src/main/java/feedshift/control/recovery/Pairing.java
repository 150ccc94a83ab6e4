package feedshift.control.recovery;

import feedshift.control.ledger.Origin;
import feedshift.control.ledger.Origin.Cause;
import feedshift.control.ledger.Origin.Halt;
import feedshift.control.ledger.PeerApi.Introduction;
import feedshift.core.api.DcState;
import feedshift.core.api.DcState.Phase;

/**
 * What a data center concludes from the other one's {@link Introduction}. The other is the only
 * witness that outlives a loss of all disks. It touches no clock, network or disk.
 */
public final class Pairing {
  private Pairing() {}

  /** Whether each has recorded the other's lineage. */
  public static boolean arePaired(Origin own, Origin theirs) {
    return own.peer() == theirs.lineage() && theirs.peer() == own.lineage();
  }

  /**
   * Whether the other's silence about a loss shows that there is none. One that is new, foreign or
   * being refilled has seen nothing of this side.
   */
  public static boolean isWitness(Origin own, Origin theirs) {
    return arePaired(own, theirs) && theirs.phase() == Phase.SERVING;
  }

  /**
   * The next origin, or the same object if nothing changes.
   *
   * @param isConfirmed whether the two have been paired at some time since this replica started
   * @param isShort whether the other's cuts hold home events that this side's do not
   */
  public static Origin next(Origin own, boolean isConfirmed, Introduction other, boolean isShort) {
    Origin theirs = other.origin();
    return switch (own.phase()) {
      case FOUNDING ->
          theirs.peer() == own.lineage() || (theirs.phase() == Phase.FOUNDING && theirs.peer() == 0)
              ? own.pairedWith(theirs.lineage()).in(Phase.SERVING)
              : own;
      case REFILLING ->
          own.peer() == 0 && theirs.phase() == Phase.SERVING
              ? own.pairedWith(theirs.lineage())
              : own;
      case SERVING, STOPPED -> whileServing(own, isConfirmed, other, isShort);
    };
  }

  private static Origin whileServing(
      Origin own, boolean isConfirmed, Introduction other, boolean isShort) {
    Origin theirs = other.origin();
    boolean knowsThisSide = theirs.peer() == own.lineage();
    boolean isKnown = own.peer() == theirs.lineage();
    boolean hasLaterRefill = theirs.refills().size() > own.refills().size();
    if (knowsThisSide && !isKnown && (theirs.phase() == Phase.REFILLING || hasLaterRefill)) {
      // What the replaced data center had witnessed is gone with it.
      return own.pairedWith(theirs.lineage()).haltedBy(null);
    }
    if (own.isHaltedBy(Cause.SHORT)) {
      return own;
    }
    if (DcState.isAbandoned(own.peer())) {
      // If each has abandoned the other, both would go on with answers that lack the other's
      // events.
      boolean yields =
          theirs.isServing()
              && theirs.peer() == DcState.abandoned(own.lineage())
              && (hasLaterRefill
                  || (theirs.refills().size() == own.refills().size()
                      && own.lineage() < theirs.lineage()));
      return yields ? halt(own, Cause.FOREIGN, "it was abandoned") : own;
    }
    // A cluster from before lineages were recorded pairs up at its first meeting.
    boolean isFirstMeeting = own.peer() == 0 && theirs.phase() == Phase.SERVING;
    if ((isKnown || isFirstMeeting) && (knowsThisSide || theirs.peer() == 0)) {
      if (isShort) {
        return own.haltedBy(
            new Halt(
                Cause.SHORT,
                "its disks have gone back in time, since the other data center holds events of its own that it lacks"));
      }
      Origin next = isKnown ? own : own.pairedWith(theirs.lineage());
      next = hasLaterRefill ? next.with(theirs.refills()) : next;
      return own.halt() == null ? next : next.haltedBy(null);
    }
    if (isKnown) {
      // An answer with fewer refills is from a replica that lags, or from old disks over there.
      return theirs.refills().size() < own.refills().size()
          ? own
          : halt(
              own,
              Cause.FOREIGN,
              DcState.isAbandoned(theirs.peer())
                  ? "it was abandoned"
                  : "its data is from before a refill");
    }
    if (isConfirmed
        || knowsThisSide
        || theirs.phase() != Phase.SERVING
        || theirs.peer() == 0
        || theirs.isHaltedBy(Cause.FOREIGN)) {
      return own.isHaltedBy(Cause.IN_DOUBT) ? own.haltedBy(null) : own;
    }
    return other.isConfirmed()
        ? halt(own, Cause.FOREIGN, "its data is of another history than the other data center's")
        : halt(
            own,
            Cause.IN_DOUBT,
            "the two data centers hold different clusters' data, and either may be the wrong one");
  }

  private static Origin halt(Origin own, Cause cause, String reason) {
    return own.isHaltedBy(cause) || own.isHaltedBy(Cause.FOREIGN)
        ? own
        : own.haltedBy(new Halt(cause, reason));
  }
}
