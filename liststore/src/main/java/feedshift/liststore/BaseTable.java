package feedshift.liststore;

import feedshift.engine.Touches;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * One table of the base: rows by hash. They are spread over buckets that each grow alone, so no
 * step copies more than a small part of the table.
 */
interface BaseTable {
  /** Roughly what a row costs in its bucket's index, free slots included. */
  int INDEX_BYTES_PER_ROW = 24;

  static int bucketOf(long row, int buckets) {
    return (int) Bytes.mix(row) & (buckets - 1);
  }

  /**
   * Takes all of a row's cells from the source and adds them up with the stored ones, unseen by
   * readers. The result puts the sum in place, and must run before the next call.
   */
  Runnable prepare(long row, FoldSource source);

  /** Reads a little of each row; see {@link Touches}. */
  void touch(long[] rows, int count);

  RowCursor cursor();

  /** The keys of one bucket's rows, in any order. */
  LongArrayList rows(int bucket);

  long bytes();
}
