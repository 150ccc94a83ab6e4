package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/** The cells of one packed block, before they are packed or after they are unpacked. */
public final class CellList {
  public static final int MOST_CELLS = 64;

  private final long[] rows = new long[MOST_CELLS];
  private final long[] columns = new long[MOST_CELLS];
  private final int[] bounds = new int[MOST_CELLS + 1];
  private final ByteWriter values;
  private int size;

  /** Takes what the values usually come to. */
  public CellList(int valueBytes) {
    values = new ByteWriter(valueBytes + Long.BYTES);
  }

  public void clear() {
    size = 0;
    values.clear();
  }

  /** The values, one after another. The next cell's is written here before {@link #endCell}. */
  public ByteWriter values() {
    return values;
  }

  public void endCell() {
    bounds[++size] = values.size();
  }

  /** A cell may get its key before or after its value. */
  public void setKey(int cell, long row, long column) {
    rows[cell] = row;
    columns[cell] = column;
  }

  public int size() {
    return size;
  }

  public long row(int cell) {
    return rows[cell];
  }

  public long column(int cell) {
    return columns[cell];
  }

  /** Points the reader at a cell's value. */
  public ByteReader value(int cell, ByteReader into) {
    return into.wrap(values.array(), bounds[cell], bounds[cell + 1] - bounds[cell]);
  }
}
