package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.function.ToIntFunction;

/**
 * Shows each row of a table as one cell that holds its outline: every cell's column and gist. A
 * {@link CellIndex} is filled from it. See {@link Outlines}.
 */
final class OutlineCells implements Cells {
  static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** An outline ends here. One of this length stands for a row that must be read from the file. */
  static final int MOST_ENTRIES = 4096;

  private final Cells cells;
  private final ToIntFunction<ByteReader> gistOf;
  private final ByteWriter outline = new ByteWriter();
  private final ByteReader value = new ByteReader();
  private boolean hasCell;
  private long row;

  OutlineCells(Cells cells, ToIntFunction<ByteReader> gistOf) {
    this.cells = cells;
    this.gistOf = gistOf;
    hasCell = cells.next();
  }

  @Override
  public boolean seek(long wantedRow, long column) {
    throw new UnsupportedOperationException("outlines are only scanned");
  }

  @Override
  public boolean next() {
    if (!hasCell) {
      return false;
    }
    row = cells.row();
    outline.clear();
    for (; hasCell && cells.row() == row; hasCell = cells.next()) {
      if (outline.size() < MOST_ENTRIES * ENTRY_BYTES) {
        outline.putLong(cells.column()).putInt(gistOf.applyAsInt(cells.value()));
      }
    }
    return true;
  }

  @Override
  public long row() {
    return row;
  }

  @Override
  public long column() {
    return 0;
  }

  @Override
  public ByteReader value() {
    return value.wrap(outline.array(), 0, outline.size());
  }
}
