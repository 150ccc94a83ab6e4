package feedshift.control.recovery;

import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Origin;
import feedshift.control.ledger.PeerApi.Introduction;
import feedshift.control.ledger.PeerEras;
import feedshift.core.api.Eras;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds the ledger's {@link PeerEras} against what the other data center says of itself. */
public final class PeerEraWatch {
  /** Time for a follower over there to learn that an era has been committed. */
  private static final long MARGIN_MILLIS = 500;

  private final ControlState ledger;

  /** By replica, when the last call began whose answer added nothing to the record. */
  private final Map<Integer, Long> askedAt = new HashMap<>();

  private @Nullable Eras heard;

  public PeerEraWatch(ControlState ledger) {
    this.ledger = ledger;
  }

  public void heard(int replica, long millisOfAsking, Introduction other) {
    Origin own = ledger.origin();
    // The history of a side that has stopped may not be the one that goes on.
    boolean counts =
        own != null && own.peer() == other.origin().lineage() && other.origin().isServing();
    heard = counts ? other.eras() : null;

    PeerEras recorded = ledger.peerEras();
    if (heard != null && recorded != null && !heard.addsTo(recorded.eras())) {
      askedAt.put(replica, millisOfAsking);
    }
  }

  /** The list for sessions. It is not settled while the record lacks something. */
  public @Nullable Eras eras() {
    Eras known = recorded();
    if (known == null) {
      return heard;
    }
    return heard != null && heard.addsTo(known) && known.isSettled() ? known.withUnknown() : known;
  }

  public @Nullable Eras recorded() {
    PeerEras recorded = ledger.peerEras();
    return recorded == null ? null : recorded.eras();
  }

  /** How long ago the record is known to have been complete, or 0. One replica alone may lag. */
  public long ageMillis(long now) {
    return askedAt.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .map(millis -> now - millis + MARGIN_MILLIS)
        .orElse(0L);
  }
}
