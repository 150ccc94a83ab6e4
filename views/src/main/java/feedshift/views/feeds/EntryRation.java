package feedshift.views.feeds;

import java.util.function.LongSupplier;

/**
 * Keeps a replay's home feeds within their room while they are written. What an entry takes depends
 * on the data, so it measures that, and cuts the deliveries that are left by the room that is left.
 */
final class EntryRation {
  /** What an entry takes at the least, which is its id. */
  private static final int LEAST_ENTRY_BYTES = 8;

  private static final int ENTRIES_PER_LOOK = 512;

  private final EntryBudget unwritten;
  private final FanOutLimits limits;
  private final LongSupplier storedBytes;
  private final long firstBytes;
  private final double share;
  private long written;
  private long nextLook;
  private int most;
  private boolean isShort;

  /**
   * @param unwritten all the deliveries, which this takes out as they are written
   * @param storedBytes what the step has added to the shard so far
   * @param share the part of the room that is left which these deliveries may take
   */
  EntryRation(EntryBudget unwritten, FanOutLimits limits, LongSupplier storedBytes, double share) {
    this.unwritten = unwritten;
    this.limits = limits;
    this.storedBytes = storedBytes;
    this.share = share;
    firstBytes = storedBytes.getAsLong();
    most = limits.mostPerAuthor();
  }

  /** Returns how many entries the next delivery may bring, which has so many. */
  int take(long count) {
    if (written >= nextLook) {
      nextLook = written + ENTRIES_PER_LOOK;
      look();
    }
    unwritten.remove(count);
    written += Math.min(count, most);
    return most;
  }

  private void look() {
    long taken = storedBytes.getAsLong() - firstBytes;
    // The first few rows say little, so they count as if many cheap ones had come before.
    long assumed = Math.max(ENTRIES_PER_LOOK, (written + unwritten.costAt(most)) / 16);
    double entryBytes =
        Math.max(
            LEAST_ENTRY_BYTES,
            (double) (taken + LEAST_ENTRY_BYTES * assumed) / (written + assumed));
    long whole = unwritten.costAt(limits.mostPerAuthor());
    if (!isShort
        && whole > unwritten.costAt(1)
        && whole * entryBytes > left(limits.roomBytes(), taken)) {
      isShort = true;
      limits.onNoRoom().run();
    }
    if (isShort) {
      most =
          unwritten.mostPerDelivery(
              (long) (left(limits.aimBytes(), taken) / entryBytes), limits.mostPerAuthor());
    }
  }

  private double left(long bytes, long taken) {
    return share * (bytes - firstBytes) - taken;
  }
}
