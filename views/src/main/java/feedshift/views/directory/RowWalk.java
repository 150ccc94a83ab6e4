package feedshift.views.directory;

import feedshift.engine.Cells;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import java.util.ArrayList;
import java.util.List;

/** Walks one row of the directory from a column on, for only as long as the caller wants. */
final class RowWalk {
  private final long row;
  private final List<Cells> runs = new ArrayList<>();

  /** The current cell's records. */
  final List<PostRecord> records = new ArrayList<>();

  long column;

  RowWalk(Snapshot snapshot, Table table, long row, long firstColumn) {
    this.row = row;
    for (Cells cells : snapshot.row(table, row)) {
      if (cells.column() >= firstColumn || (cells.seek(row, firstColumn) && cells.row() == row)) {
        runs.add(cells);
      }
    }
  }

  /** Moves to the first cell, or to the next. False at the row's end. */
  boolean next() {
    records.clear();
    column = Long.MAX_VALUE;
    for (Cells cells : runs) {
      column = Math.min(column, cells.column());
    }
    for (int i = runs.size() - 1; i >= 0; i--) {
      Cells cells = runs.get(i);
      if (cells.column() == column) {
        PostRecord.readInto(records, cells.value());
        if (!cells.next() || cells.row() != row) {
          runs.remove(i);
        }
      }
    }
    return !records.isEmpty();
  }
}
