package feedshift.views.feeds;

/** Adds up what a step's deliveries would cost, and says how far they must be cut to fit. */
final class EntryBudget {
  /** By the number of bits in their count less one: how many deliveries, and how many entries. */
  private final long[] deliveries = new long[Long.SIZE];

  private final long[] entries = new long[Long.SIZE];

  /** Counts a delivery of at least one entry. */
  void add(long count) {
    tally(count, 1);
  }

  void remove(long count) {
    tally(count, -1);
  }

  private void tally(long count, int sign) {
    int size = Long.SIZE - Long.numberOfLeadingZeros(count - 1);
    deliveries[size] += sign;
    entries[size] += sign * count;
  }

  /**
   * The most entries that one delivery may bring, which is at least 1. The heaviest deliveries are
   * cut first, so ordinary ones beside them stay whole.
   */
  int mostPerDelivery(long budget, int ceiling) {
    int most = ceiling;
    while (most > 1 && costAt(most) > budget) {
      most /= 2;
    }
    return most;
  }

  /** The entries in all, if no delivery brings more than {@code most}. */
  long costAt(int most) {
    long cost = 0;
    for (int size = 0; size < entries.length; size++) {
      cost += Math.min(entries[size], deliveries[size] * most);
    }
    return cost;
  }
}
