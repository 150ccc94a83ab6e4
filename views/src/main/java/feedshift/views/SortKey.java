package feedshift.views;

/**
 * A feed entry with enough of its time to sort it without looking at the directory: from the top,
 * the time in steps of about four seconds, the ordinal, and a flag. It is never zero.
 */
final class SortKey {
  /** In a change, that the entry is removed. */
  static final long FLAG = 1;

  private static final int TIME_SHIFT = 32;
  private static final int STEP_BITS = 12;

  private SortKey() {}

  static long of(long time, int ordinal) {
    return ofStep(step(time), ordinal);
  }

  static long ofStep(int step, int ordinal) {
    return (long) step << TIME_SHIFT | (long) ordinal << 1;
  }

  static int step(long time) {
    return Math.clamp(time >> STEP_BITS, 1, Integer.MAX_VALUE);
  }

  static int stepOf(long key) {
    return (int) (key >>> TIME_SHIFT);
  }

  static int ordinal(long key) {
    return (int) key >>> 1;
  }

  static boolean isFlagged(long key) {
    return (key & FLAG) != 0;
  }

  static boolean sameStep(long key, long other) {
    return (key ^ other) >>> TIME_SHIFT == 0;
  }

  /** The {@link FeedCells} entry of a change. */
  static int entry(long key) {
    return isFlagged(key) ? FeedCells.removalOf(ordinal(key)) : ordinal(key);
  }
}
