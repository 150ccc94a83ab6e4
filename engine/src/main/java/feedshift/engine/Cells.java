package feedshift.engine;

import feedshift.runtime.ByteReader;

/**
 * A cursor over one table's cells, ordered by row and then column. Keys are not negative. A failed
 * checksum throws {@link DamagedData}. One thread uses a cursor at a time.
 */
public interface Cells {
  /** Moves, in either direction, to the first cell at or after the key. False if there is none. */
  boolean seek(long row, long column);

  /** Moves to the first cell, or to the next. False at the end. */
  boolean next();

  long row();

  long column();

  /** The cell's value, in a reader that is good until the cursor moves. Each call rewinds it. */
  ByteReader value();
}
