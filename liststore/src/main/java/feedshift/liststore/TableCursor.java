package feedshift.liststore;

import feedshift.engine.Cells;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import java.util.Arrays;

/** A cursor over a whole table of the base, which must not change meanwhile. */
final class TableCursor implements Cells {
  private final BaseTable table;
  private final RowCursor cursor;
  private final long[] sortedRows;
  private int nextRow;

  TableCursor(BaseTable table, long[] sortedRows) {
    this.table = table;
    cursor = table.cursor();
    this.sortedRows = sortedRows;
  }

  @Override
  public boolean seek(long row, long column) {
    int found = Arrays.binarySearch(sortedRows, row);
    nextRow = found < 0 ? -found - 1 : found + 1;
    cursor.load(row);
    return cursor.seek(row, column) || enterNextRow();
  }

  @Override
  public boolean next() {
    return cursor.next() || enterNextRow();
  }

  private boolean enterNextRow() {
    if (nextRow == sortedRows.length) {
      return false;
    }
    if (nextRow % Touches.BATCH == 0) {
      int end = Math.min(sortedRows.length, nextRow + Touches.BATCH);
      table.touch(Arrays.copyOfRange(sortedRows, nextRow, end), end - nextRow);
    }
    cursor.load(sortedRows[nextRow++]);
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
