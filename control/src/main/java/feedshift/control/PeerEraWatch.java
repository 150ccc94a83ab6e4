package feedshift.control;

import feedshift.control.PeerApi.Introduction;
import feedshift.core.Eras;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one replica knows of the other data center's eras, from its ledger and from their word. */
final class PeerEraWatch {
  /** Time for a follower over there to learn that an era has been committed. */
  private static final long MARGIN_MILLIS = 500;

  private final Ledger ledger;

  /** By replica, when the last call began that it answered with a settled list. */
  private final Map<Integer, Long> askedAt = new HashMap<>();

  private long lineage;
  private long recordsTaken;
  private @Nullable Eras known;

  /** The last word, if it was that the other side is restarting. */
  private @Nullable Eras unsettled;

  PeerEraWatch(Ledger ledger) {
    this.ledger = ledger;
  }

  void heard(int replica, long millisOfAsking, Introduction other) {
    followLedger();
    Eras eras = other.eras();
    unsettled = null;
    // The history of a side that has stopped may not be the one that goes on.
    if (eras == null || other.origin().lineage() != lineage || !other.origin().isServing()) {
      return;
    }
    if (eras.isSettled()) {
      take(eras);
      askedAt.put(replica, millisOfAsking);
    } else {
      unsettled = eras;
    }
  }

  /** The list for sessions. While the other side restarts, its last era is not settled. */
  @Nullable Eras eras() {
    followLedger();
    if (known == null) {
      return unsettled;
    }
    return unsettled == null || !known.isSettled() ? known : known.withUnknown();
  }

  /** How long ago the list is known to have been complete, or 0. One replica alone may lag. */
  long ageMillis(long now) {
    followLedger();
    return askedAt.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .map(millis -> now - millis + MARGIN_MILLIS)
        .orElse(0L);
  }

  private void followLedger() {
    Origin origin = ledger.origin();
    if (origin != null && origin.peer() != lineage) {
      lineage = origin.peer();
      recordsTaken = 0;
      known = null;
      unsettled = null;
      askedAt.clear();
    }

    PeerEras recorded = ledger.peerEras();
    if (recorded != null && recorded.lineage() == lineage && recorded.number() != recordsTaken) {
      recordsTaken = recorded.number();
      take(recorded.eras());
    }
  }

  private void take(Eras eras) {
    if (known == null || eras.addsTo(known)) {
      known = eras;
    }
  }
}
