package feedshift.views.feeds;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The rows of one table that a step changed. Past a limit, it says that any row may have. */
final class ChangedRows {
  private static final int MOST_ROWS = 1 << 15;

  private final LongArrayList rows = new LongArrayList(0);
  private boolean isAny;

  /** Rows come in rising order. */
  void add(long row) {
    if (rows.size() == MOST_ROWS || (!rows.isEmpty() && row <= rows.topLong())) {
      addAll();
    }
    if (!isAny) {
      rows.add(row);
    }
  }

  void addAll() {
    isAny = true;
    rows.clear();
    rows.trim();
  }

  /** Passes on the rows, or returns false if any row may have changed. */
  boolean forEach(LongConsumer each) {
    rows.forEach(each);
    return !isAny;
  }

  boolean mayInclude(long row) {
    return isAny || Arrays.binarySearch(rows.elements(), 0, rows.size(), row) >= 0;
  }
}
