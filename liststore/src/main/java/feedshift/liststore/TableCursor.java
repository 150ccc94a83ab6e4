package feedshift.liststore;

import feedshift.engine.Cells;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import java.util.Arrays;

/**
 * A cursor over some rows of a table of the base, which must not change meanwhile. It can seek only
 * if they are sorted.
 */
final class TableCursor implements Cells {
  private final BaseTable table;
  private final RowCursor cursor;
  private final long[] rows;
  private int nextRow;

  TableCursor(BaseTable table, long[] rows) {
    this.table = table;
    cursor = table.cursor();
    this.rows = rows;
  }

  @Override
  public boolean seek(long row, long column) {
    int found = Arrays.binarySearch(rows, row);
    nextRow = found < 0 ? -found - 1 : found + 1;
    cursor.load(row);
    return cursor.seek(row, column) || enterNextRow();
  }

  @Override
  public boolean next() {
    return cursor.next() || enterNextRow();
  }

  private boolean enterNextRow() {
    if (nextRow == rows.length) {
      return false;
    }
    if (nextRow % Touches.BATCH == 0) {
      int end = Math.min(rows.length, nextRow + Touches.BATCH);
      table.touch(Arrays.copyOfRange(rows, nextRow, end), end - nextRow);
    }
    cursor.load(rows[nextRow++]);
    return cursor.next(); // no stored row is empty
  }

  @Override
  public long row() {
    return cursor.row();
  }

  @Override
  public long column() {
    return cursor.column();
  }

  @Override
  public ByteReader value() {
    return cursor.value();
  }
}
