package feedshift.control.recovery;

import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Origin;
import feedshift.control.ledger.PeerApi.Introduction;
import feedshift.control.ledger.PeerEras;
import feedshift.core.api.Eras;
import feedshift.core.api.Eras.Era;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds the ledger's {@link PeerEras} against what the other data center says of itself. */
public final class PeerEraWatch {
  /** Time for a follower over there to learn that an era has been committed. */
  private static final long MARGIN_MILLIS = 500;

  private final Layout layout;
  private final Dc dc;
  private final ControlState ledger;

  /** By replica, when the last call began whose answer added nothing to the record. */
  private final Map<Integer, Long> askedAt = new HashMap<>();

  private @Nullable Eras heard;

  /** Whether the other side has said that it does not serve. A silent one may be serving. */
  private boolean isOut;

  public PeerEraWatch(Layout layout, Dc dc, ControlState ledger) {
    this.layout = layout;
    this.dc = dc;
    this.ledger = ledger;
  }

  public void heard(int replica, long millisOfAsking, Introduction other) {
    Origin own = ledger.origin();
    // The history of a side that has stopped may not be the one that goes on.
    boolean counts =
        own != null && own.peer() == other.origin().lineage() && other.origin().isServing();
    heard = counts ? other.eras() : null;
    isOut = !other.origin().isServing();

    PeerEras recorded = ledger.peerEras();
    if (heard != null && recorded != null && !heard.addsTo(recorded.eras())) {
      askedAt.put(replica, millisOfAsking);
    }
  }

  /** The list for sessions. It is not settled while the record lacks something. */
  public @Nullable Eras eras() {
    PeerEras recorded = ledger.peerEras();
    if (recorded == null) {
      return heard;
    }
    if (isOut) {
      return ended();
    }
    Eras known = recorded.eras();
    return heard != null && heard.addsTo(known) && known.isSettled() ? known.withUnknown() : known;
  }

  /**
   * The record, for a side that does not serve. If this one has restarted since it last did, its
   * sessions may name events of this side that were lost then, so a last era says what was kept.
   */
  public @Nullable Eras ended() {
    PeerEras recorded = ledger.peerEras();
    Eras own = ledger.eras();
    if (recorded == null || own == null || own.newest() == recorded.ownEra()) {
      return recorded == null ? null : recorded.eras();
    }

    long[] kept = new long[layout.streams()];
    Arrays.fill(kept, Era.ALL);
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int stream = layout.stream(dc, partition);
      kept[stream] =
          own.all().stream()
              .filter(era -> era.id() > recorded.ownEra())
              .mapToLong(era -> era.kept()[stream])
              .min()
              .orElse(Era.ALL);
    }
    return recorded.eras().with(new Era(recorded.eras().newest() + 1, kept));
  }

  /** This side's newest era in which the other is known to have served, or 0. */
  public long servedIn() {
    PeerEras recorded = ledger.peerEras();
    return recorded == null ? 0 : recorded.ownEra();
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
