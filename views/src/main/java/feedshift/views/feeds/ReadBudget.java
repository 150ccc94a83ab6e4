package feedshift.views.feeds;

import feedshift.engine.ColdRead;

/** What one read of a feed may do besides taking the entries that it returns. */
public final class ReadBudget {
  /** The read costs more than its budget. The caller may repeat it where it holds nobody up. */
  public static final class Exceeded extends RuntimeException {
    private final boolean isVeryLong;
    private final boolean isByPassing;

    private Exceeded(boolean isVeryLong, boolean isByPassing) {
      super("the read is long", null, false, false);
      this.isVeryLong = isVeryLong;
      this.isByPassing = isByPassing;
    }

    /** Whether void entries and markers are the cause, which {@link KnownStretches} may remove. */
    public boolean isByPassing() {
      return isByPassing;
    }

    /** Whether it is known to exceed {@link ReadBudget#forLongRead} too. */
    public boolean isVeryLong() {
      return isVeryLong;
    }
  }

  /** A read of more rows leaves the network thread, as if it needed the disk. */
  private static final int MOST_QUICK_ROWS = 32;

  private static final int MOST_ROWS = 256;

  /** So many cells cost about as much as one row of a feed. */
  private static final int CELLS_PER_ROW = 8;

  /** Passing so many entries or markers takes about a quarter of a millisecond. */
  private static final int MOST_PASSED = 4096;

  private static final int LONG_FACTOR = 8;

  /** How many usual budgets it is. */
  private final long factor;

  private long rows;
  private long passed;

  private ReadBudget(long factor) {
    this.factor = factor;
  }

  public static ReadBudget usual() {
    return new ReadBudget(1);
  }

  /** A few milliseconds' worth. */
  public static ReadBudget forLongRead() {
    return new ReadBudget(LONG_FACTOR);
  }

  public static ReadBudget unlimited() {
    return new ReadBudget(Integer.MAX_VALUE);
  }

  /** Call it before the rows are read. */
  public void spendOnRows(int count) {
    rows += count;
    if (rows > factor * MOST_ROWS) {
      throw new Exceeded(rows > LONG_FACTOR * MOST_ROWS, false);
    } else if (rows > MOST_QUICK_ROWS) {
      ColdRead.throwIfForbidden();
    }
  }

  /** Call it before so many single cells are read. */
  public void spendOnCells(long count) {
    spendOnRows(Math.clamp(count / CELLS_PER_ROW, 0, Integer.MAX_VALUE));
  }

  void spendOnPassing(int entriesOrMarkers) {
    passed += entriesOrMarkers;
    if (passed > factor * MOST_PASSED) {
      throw new Exceeded(passed > LONG_FACTOR * MOST_PASSED, true);
    }
  }
}
