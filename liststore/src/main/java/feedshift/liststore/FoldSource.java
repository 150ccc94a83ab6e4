package feedshift.liststore;

import feedshift.engine.Cells;
import feedshift.engine.Run;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;

/** One table of the run that is being folded, which keeps its place between calls. */
final class FoldSource {
  private static final int KEY_BYTES = 16;

  private final Cells cells;
  private final RowsAhead ahead;
  private boolean hasCell;
  private long bytesRead;

  FoldSource(Run run, Table table, BaseTable stored) {
    cells = run.cells(table);
    ahead = new RowsAhead(run.cells(table), stored);
    hasCell = cells.next();
  }

  boolean hasCell() {
    return hasCell;
  }

  boolean isIn(long row) {
    return hasCell && cells.row() == row;
  }

  long startRow() {
    ahead.reach(cells.row());
    return cells.row();
  }

  long column() {
    return cells.column();
  }

  ByteReader value() {
    return cells.value();
  }

  void advance() {
    bytesRead += KEY_BYTES + cells.value().remaining();
    hasCell = cells.next();
  }

  long takeBytesRead() {
    long taken = bytesRead;
    bytesRead = 0;
    return taken;
  }
}
