package feedshift.engine;

import feedshift.runtime.ByteReader;

/** A cursor over a file's table whose blocks are packed. It unpacks each block that it enters. */
final class PackedCursor extends FileCursor {
  private final Packing.Unpacker unpacker;
  private final CellList cells;
  private final ByteReader reader = new ByteReader();
  private int cell = -1;

  PackedCursor(FileTable table, Packing.Unpacker unpacker, int valueBytes) {
    super(table);
    this.unpacker = unpacker;
    cells = new CellList(valueBytes);
  }

  @Override
  void enterBlock(byte[] array, int start, int length, long firstRow) {
    unpacker.unpack(reader.wrap(array, start, length - Integer.BYTES), firstRow, cells);
  }

  @Override
  void leaveBlock() {
    cells.clear();
    cell = -1;
  }

  @Override
  public boolean seek(long wantedRow, long wantedColumn) {
    if (!enterBlockOf(wantedRow, wantedColumn)) {
      return false;
    }
    cell = -1;
    while (next()) {
      if (row() > wantedRow || (row() == wantedRow && column() >= wantedColumn)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean next() {
    if (cell + 1 == cells.size() && !enterNextBlock()) {
      return false;
    }
    cell++;
    return true;
  }

  @Override
  public long row() {
    return cells.row(cell);
  }

  @Override
  public long column() {
    return cells.column(cell);
  }

  @Override
  public ByteReader value() {
    return cells.value(cell, reader);
  }
}
