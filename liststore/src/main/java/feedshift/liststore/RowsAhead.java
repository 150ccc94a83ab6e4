package feedshift.liststore;

import feedshift.engine.Cells;
import feedshift.engine.Touches;

/**
 * Runs ahead of a fold, and brings the stored rows that it will need into the processor's cache.
 */
final class RowsAhead {
  private final Cells cells;
  private final BaseTable table;
  private final long[] rows = new long[Touches.BATCH];
  private long lastRow = -1;

  RowsAhead(Cells cells, BaseTable table) {
    this.cells = cells;
    this.table = table;
  }

  void reach(long row) {
    if (row <= lastRow) {
      return;
    }
    int count = 0;
    while (count < rows.length && cells.next()) {
      if (cells.row() != lastRow) {
        lastRow = cells.row();
        rows[count++] = lastRow;
      }
    }
    table.touch(rows, count);
  }
}
