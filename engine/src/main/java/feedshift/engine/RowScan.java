package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds rising rows of one table by passing over the others. When a good part of them is wanted,
 * that costs less than a filter, an index and a block for each, and the disk is read in order.
 */
final class RowScan {
  private final List<Cursor> cursors = new ArrayList<>();
  private final List<Cells> found = new ArrayList<>();
  private final WorkMeter meter;
  private final Table table;
  private long lastRow = -1;
  private long lastColumn = Long.MAX_VALUE;
  private @Nullable CellSum sum;

  RowScan(Table table, List<? extends Run> runs, Pacer pacer) {
    this.table = table;
    meter = new WorkMeter(pacer);
    runs.forEach(run -> cursors.add(new Cursor(run.cells(table))));
  }

  boolean isBefore(long row) {
    return lastRow < row;
  }

  /** As {@link Snapshot#row}, for a row that it {@link #isBefore}. The cursors only go forward. */
  List<Cells> row(long row) {
    lastRow = row;
    lastColumn = Long.MAX_VALUE;
    found.clear();
    for (Cursor cursor : cursors) {
      while (cursor.hasCell && cursor.row() < row) {
        cursor.next();
        meter.count(0);
      }
      if (cursor.hasCell && cursor.row() == row) {
        found.add(cursor);
      }
    }
    return found;
  }

  boolean isBefore(long row, long column) {
    return lastRow < row || (lastRow == row && lastColumn < column);
  }

  /** As {@link Snapshot#get}, for a key that it is before. */
  @Nullable ByteReader get(long row, long column) {
    lastRow = row;
    lastColumn = column;
    ByteReader value = null;
    for (Cursor cursor : cursors) {
      while (cursor.hasCell
          && (cursor.row() < row || (cursor.row() == row && cursor.column() < column))) {
        cursor.next();
        meter.count(0);
      }
      if (cursor.hasCell && cursor.row() == row && cursor.column() == column) {
        sum = sum == null ? new CellSum((Table.CellMerger) table.merger()) : sum;
        value = value == null ? cursor.value() : sum.add(value, cursor.value());
      }
    }
    return value;
  }

  /** Remembers whether it has ended, whoever moved it. */
  private static final class Cursor implements Cells {
    private final Cells cells;
    boolean hasCell;

    Cursor(Cells cells) {
      this.cells = cells;
      hasCell = cells.next();
    }

    @Override
    public boolean seek(long row, long column) {
      throw new UnsupportedOperationException("a scan only goes forward");
    }

    @Override
    public boolean next() {
      hasCell = cells.next();
      return hasCell;
    }

    @Override
    public long row() {
      return cells.row();
    }

    @Override
    public long column() {
      return cells.column();
    }

    @Override
    public ByteReader value() {
      return cells.value();
    }
  }
}
