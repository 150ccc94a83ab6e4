package feedshift.consensus.rejoin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The receipts that a replica has given to peers for their {@link CleanStop}s. They stay in memory,
 * because this replica's disk may go back too.
 */
public final class Receipts {
  /** {@code claimedBy} is the first start of the peer that has asked since, or 0. */
  private record Receipt(long number, long claimedBy) {}

  private final Map<Integer, Receipt> byPeer = new HashMap<>();

  /** The peers that have asked for a receipt, and have not been heard to start since. */
  private final Set<Integer> left = new HashSet<>();

  public void noteLeaving(int peer) {
    left.add(peer);
  }

  boolean hasLeft(int peer) {
    return left.contains(peer);
  }

  public long issueTo(int peer, RandomGenerator random) {
    long number = random.nextLong() | 1;
    byPeer.put(peer, new Receipt(number, 0));
    return number;
  }

  /**
   * The peer's receipt, or 0. Only one start of the peer ever gets it, since that start may make
   * promises which the stopped disk lacks. A start of 0 has no use for it, and spends it too.
   */
  public long claim(int peer, long start) {
    left.remove(peer);
    Receipt held = byPeer.remove(peer);
    if (held == null || start == 0 || (held.claimedBy() != 0 && held.claimedBy() != start)) {
      return 0;
    }
    byPeer.put(peer, new Receipt(held.number(), start));
    return held.number();
  }
}
