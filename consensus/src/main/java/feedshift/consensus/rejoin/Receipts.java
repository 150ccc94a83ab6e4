package feedshift.consensus.rejoin;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.RestartProof;
import feedshift.consensus.wire.RaftApi;
import feedshift.consensus.wire.RaftApi.Receipt;
import java.util.HashMap;
import java.util.Map;

/**
 * The receipts that a replica has given to its peers, for their {@link RestartProof}s, and the
 * {@link Pledge}s that it holds. They stay in memory, because this replica's disk may go back too.
 */
public final class Receipts {
  private static final class Given {
    final long number;

    /** The start that it is for, or 0 until one has claimed it. */
    long start;

    /** The latest of the requests, by the peer's clock. It is 0 from release 0.12.0. */
    long stamp;

    /** When that stamp came. This and the next are by this machine's clock. */
    long stampedAt;

    long pledgedUntil = Long.MIN_VALUE;

    Given(long number, long start) {
      this.number = number;
      this.start = start;
    }
  }

  private final Group group;
  private final Map<Integer, Given> byPeer = new HashMap<>();

  public Receipts(Group group) {
    this.group = group;
  }

  /**
   * A start keeps the receipt that it has, so a crash before this answer costs it nothing. The end
   * of a pledge changes the number, so that no late request can bring the pledge back.
   */
  public Receipt issueTo(int peer, RaftApi.AskReceipt asked) {
    Given held = byPeer.get(peer);
    if (held == null || asked.start() == 0 || held.start != asked.start() || asked.endsPledge()) {
      held = new Given(group.loop().random().nextLong() | 1, asked.start());
      byPeer.put(peer, held);
    }

    boolean hasNewStamp = held.stamp == 0 || asked.stamp() > held.stamp;
    if (hasNewStamp) {
      held.stamp = asked.stamp();
      held.stampedAt = group.millis();
    }
    // A process that has yet to rejoin keeps its stamp. It cannot know what was done after a lapse.
    Receipt pledge = asked.pledge();
    if (pledge != null && pledge.number() == held.number && (hasNewStamp || isPledged(held))) {
      held.pledgedUntil =
          Math.max(held.pledgedUntil, pledge.givenAt() + RestartProof.RECEIPT_MILLIS);
    }
    return receiptOf(held);
  }

  /** The answer of a replica that is starting or stopping, which also ends the peer's pledge. */
  public Receipt withdrawFrom(int peer) {
    byPeer.remove(peer);
    return Receipt.NONE;
  }

  /**
   * The peer's receipt, if it has one. Any other start spends it, since that one may make promises
   * which the first one's machine does not know of. So does an older stamp, whose memory was put
   * back.
   */
  public Receipt claim(int peer, RaftApi.Survey survey) {
    Given held = byPeer.get(peer);
    long start = survey.start();
    if (held == null
        || start == 0
        || (held.start != 0 && (held.start != start || survey.stamp() < held.stamp))) {
      return withdrawFrom(peer);
    }
    held.start = start;
    return hasLostTime(held, survey) ? Receipt.NONE : receiptOf(held);
  }

  private Receipt receiptOf(Given held) {
    return new Receipt(held.number, group.millis(), isPledged(held));
  }

  private boolean isPledged(Given held) {
    return group.millis() < held.pledgedUntil;
  }

  /**
   * Whether the peer's machine was frozen or put back since it last asked, so that its clock cannot
   * say what has lapsed. A survey that was slow on its way looks the same, so this spends nothing.
   */
  private boolean hasLostTime(Given held, RaftApi.Survey survey) {
    long lost = (group.millis() - held.stampedAt) - (survey.sentAt() - held.stamp);
    return held.stamp != 0 && lost > RestartProof.MOST_LOST_MILLIS;
  }
}
