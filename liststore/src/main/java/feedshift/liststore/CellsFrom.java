package feedshift.liststore;

import feedshift.engine.Cells;
import feedshift.runtime.ByteReader;

/** The cells from some row on: what is left of a run that is partly folded. */
final class CellsFrom implements Cells {
  private final Cells cells;
  private final long firstRow;
  private boolean started;

  CellsFrom(Cells cells, long firstRow) {
    this.cells = cells;
    this.firstRow = firstRow;
  }

  @Override
  public boolean seek(long row, long column) {
    started = true;
    return row < firstRow ? cells.seek(firstRow, 0) : cells.seek(row, column);
  }

  @Override
  public boolean next() {
    return started ? cells.next() : seek(firstRow, 0);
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
