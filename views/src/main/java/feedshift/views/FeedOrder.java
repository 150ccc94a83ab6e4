package feedshift.views;

/** Orders feed entries, which are ordinals in a node's post directory. Safe on any thread. */
@FunctionalInterface
public interface FeedOrder {
  /**
   * Negative if the first comes earlier in a feed, that is, is newer. Zero only if they are equal.
   */
  int compare(int ordinal, int otherOrdinal);

  /** A hint that this range of {@link FeedCells} entries is about to be compared. */
  default void expect(int[] entries, int from, int to) {}
}
