package feedshift.consensus.rejoin;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The receipts that a replica has given to its peers, for their {@code RestartProof}s. They stay in
 * memory, because this replica's disk may go back too.
 */
public final class Receipts {
  /** {@code start} is the one that it is for, or 0 until one has claimed it. */
  private record Receipt(long number, long start) {}

  private final Map<Integer, Receipt> byPeer = new HashMap<>();

  /** A start keeps the receipt that it has, so a crash before this answer costs it nothing. */
  public long issueTo(int peer, long start, RandomGenerator random) {
    Receipt held = byPeer.get(peer);
    if (held == null || start == 0 || held.start() != start) {
      held = new Receipt(random.nextLong() | 1, start);
      byPeer.put(peer, held);
    }
    return held.number();
  }

  /**
   * The peer's receipt, or 0. Any other start spends it, since that one may make promises which the
   * first one's machine does not know of.
   */
  public long claim(int peer, long start) {
    Receipt held = byPeer.remove(peer);
    if (held == null || start == 0 || (held.start() != 0 && held.start() != start)) {
      return 0;
    }
    byPeer.put(peer, new Receipt(held.number(), start));
    return held.number();
  }
}
