package feedshift.consensus.rejoin;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.RestartProof;
import feedshift.consensus.wire.RaftApi;
import java.util.HashMap;
import java.util.Map;

/**
 * The receipts that a replica has given to its peers, for their {@link RestartProof}s. They stay in
 * memory, because this replica's disk may go back too.
 */
public final class Receipts {
  /**
   * @param start the one that it is for, or 0 until one has claimed it
   * @param stamp that of the last request, by the peer's clock. It is 0 if there was none, or from
   *     release 0.12.0
   * @param givenAt when that request came, by this machine's clock
   */
  private record Receipt(long number, long start, long stamp, long givenAt) {}

  private final Group group;
  private final Map<Integer, Receipt> byPeer = new HashMap<>();

  public Receipts(Group group) {
    this.group = group;
  }

  /** A start keeps the receipt that it has, so a crash before this answer costs it nothing. */
  public long issueTo(int peer, RaftApi.AskReceipt asked) {
    Receipt held = byPeer.get(peer);
    long number =
        held != null && asked.start() != 0 && held.start() == asked.start()
            ? held.number()
            : group.loop().random().nextLong() | 1;
    byPeer.put(peer, new Receipt(number, asked.start(), asked.stamp(), group.millis()));
    return number;
  }

  /**
   * The peer's receipt, or 0. Any other start spends it, since that one may make promises which the
   * first one's machine does not know of. So does an older stamp, whose memory was put back.
   */
  public long claim(int peer, RaftApi.Survey survey) {
    Receipt held = byPeer.remove(peer);
    long start = survey.start();
    if (held == null
        || start == 0
        || (held.start() != 0 && (held.start() != start || survey.stamp() < held.stamp()))) {
      return 0;
    }
    byPeer.put(peer, new Receipt(held.number(), start, held.stamp(), held.givenAt()));
    return hasLostTime(held, survey) ? 0 : held.number();
  }

  /**
   * Whether the peer's machine was frozen or put back since it last asked, so that its clock cannot
   * say what has lapsed. A survey that was slow on its way looks the same, so this spends nothing.
   */
  private boolean hasLostTime(Receipt held, RaftApi.Survey survey) {
    long lost = (group.millis() - held.givenAt()) - (survey.sentAt() - held.stamp());
    return held.stamp() != 0 && lost > RestartProof.MOST_LOST_MILLIS;
  }
}
