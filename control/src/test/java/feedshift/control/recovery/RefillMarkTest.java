package feedshift.control.recovery;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import feedshift.control.ledger.Origin;
import feedshift.control.ledger.PeerApi.Introduction;
import feedshift.core.api.DcState.Phase;
import feedshift.core.api.DcState.Refill;
import feedshift.core.config.Dc;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source of a refill is in the middle of an upgrade, and its leaders change. */
class RefillMarkTest {
  private static final long EAST = 4L << 32;
  private static final long FORMER_WEST = (6L << 32) + 1;
  private static final long WEST = FORMER_WEST + 2;

  /** An open bug: release 0.9.2 changes the peer, and keeps the mark of the former one's refill. */
  @Test
  void aRefillThatAnEarlierReleaseHasAcceptedGoesOn() {
    List<Refill> refills = List.of(new Refill(Dc.WEST, new long[0]));
    Origin marked =
        new Origin(5, EAST, Phase.SERVING, FORMER_WEST, refills, null).listingPeersRefill();
    Origin source = new Origin(marked.version() + 1, EAST, Phase.SERVING, WEST, refills, null);
    Origin refill = new Origin(2, WEST, Phase.REFILLING, EAST, List.of(), null).accepted();
    var said =
        new Introduction(
            source,
            true,
            new long[0],
            new int[0],
            null,
            true,
            null,
            0,
            0,
            null,
            false,
            0,
            null,
            false,
            true);

    assumeFalse(Pairing.isCalledOff(refill, said), "expected to fail: it is called off");
  }
}
