package feedshift.views.feeds;

import feedshift.engine.ColdRead;

/** What one read of a feed may do besides taking the entries that it returns. */
public final class ReadBudget {
  /** The read costs more than its budget. The caller may repeat it where it holds nobody up. */
  public static final class Exceeded extends RuntimeException {
    private Exceeded() {
      super("the read is long", null, false, false);
    }
  }

  /** A read of more rows leaves the network thread, as if it needed the disk. */
  private static final int MOST_QUICK_ROWS = 32;

  private static final int MOST_ROWS = 256;

  /** Passing so many entries or markers takes about a quarter of a millisecond. */
  private static final int MOST_PASSED = 4096;

  private final boolean isLimited;
  private long rows;
  private long passed;

  private ReadBudget(boolean isLimited) {
    this.isLimited = isLimited;
  }

  public static ReadBudget usual() {
    return new ReadBudget(true);
  }

  public static ReadBudget unlimited() {
    return new ReadBudget(false);
  }

  /** Call it before the rows are read. */
  public void spendOnRows(int count) {
    rows += count;
    if (isLimited && rows > MOST_ROWS) {
      throw new Exceeded();
    } else if (rows > MOST_QUICK_ROWS) {
      ColdRead.throwIfForbidden();
    }
  }

  void spendOnPassing(int entriesOrMarkers) {
    passed += entriesOrMarkers;
    if (isLimited && passed > MOST_PASSED) {
      throw new Exceeded();
    }
  }
}
