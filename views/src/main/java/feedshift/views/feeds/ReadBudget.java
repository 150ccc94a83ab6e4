package feedshift.views.feeds;

import feedshift.engine.ColdRead;

/** What one read of a feed may do besides taking the entries that it returns. */
public final class ReadBudget {
  /** The read costs more than its budget. The caller may repeat it where it holds nobody up. */
  public static final class Exceeded extends RuntimeException {
    private final boolean isVeryLong;
    private final boolean isByPassing;
    private boolean hasLeftItsPlace;

    private Exceeded(boolean isVeryLong, boolean isByPassing) {
      super("the read is long", null, false, false);
      this.isVeryLong = isVeryLong;
      this.isByPassing = isByPassing;
    }

    /** Whether void entries and markers are the cause, which {@link KnownStretches} may remove. */
    public boolean isByPassing() {
      return isByPassing;
    }

    /** Whether the read has come further than any before it, and the next can go on from there. */
    public boolean hasLeftItsPlace() {
      return hasLeftItsPlace;
    }

    void notePlaceLeft() {
      hasLeftItsPlace = true;
    }

    /** Whether it is known to exceed {@link ReadBudget#forLongRead} too. */
    public boolean isVeryLong() {
      return isVeryLong;
    }
  }

  /** A read of more rows leaves the network thread, as if it needed the disk. */
  private static final int MOST_QUICK_ROWS = 32;

  private static final int MOST_ROWS = 256;

  /** Passing so many entries or markers takes about a quarter of a millisecond. */
  private static final int MOST_PASSED = 4096;

  private static final int LONG_FACTOR = 8;

  /** Passing so many takes about a tenth of a second. */
  private static final int PASSED_IN_A_TURN = 1 << 21;

  private final long mostRows;
  private final long mostPassed;

  private long rows;
  private long passed;

  private ReadBudget(long mostRows, long mostPassed) {
    this.mostRows = mostRows;
    this.mostPassed = mostPassed;
  }

  public static ReadBudget usual() {
    return new ReadBudget(MOST_ROWS, MOST_PASSED);
  }

  /** A few milliseconds' worth. */
  public static ReadBudget forLongRead() {
    return new ReadBudget(LONG_FACTOR * MOST_ROWS, LONG_FACTOR * MOST_PASSED);
  }

  /** For one turn of a read that has very many entries to pass. */
  public static ReadBudget forTurn() {
    return new ReadBudget(Long.MAX_VALUE, PASSED_IN_A_TURN);
  }

  public static ReadBudget unlimited() {
    return new ReadBudget(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Call it before the rows are read. */
  public void spendOnRows(int count) {
    rows += count;
    if (rows > mostRows) {
      throw new Exceeded(rows > LONG_FACTOR * MOST_ROWS, false);
    } else if (rows > MOST_QUICK_ROWS) {
      ColdRead.throwIfForbidden();
    }
  }

  void spendOnPassing(int entriesOrMarkers) {
    passed += entriesOrMarkers;
    if (passed > mostPassed) {
      throw new Exceeded(passed > LONG_FACTOR * MOST_PASSED, true);
    }
  }
}
