package feedshift.views;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * How a feed is kept in a run. Its entries are four-byte ordinals in feed order, newest first, cut
 * into cells of {@link #CHUNK} at columns 0, 1, 2 and so on; only the last may be shorter. An entry
 * with the sign bit set removes that ordinal from an older run, and the two vanish when they meet.
 */
public final class FeedCells {
  public static final int CHUNK = 128;

  private FeedCells() {}

  public static int ordinal(int entry) {
    return entry & Integer.MAX_VALUE;
  }

  public static boolean isRemoval(int entry) {
    return entry < 0;
  }

  public static int removalOf(int ordinal) {
    return ordinal | Integer.MIN_VALUE;
  }

  /** Whether one entry is the other's removal. */
  public static boolean cancel(int entry, int other) {
    return (entry ^ other) == Integer.MIN_VALUE;
  }

  /** Appends a cell's entries to the list. */
  public static void read(ByteReader cell, IntArrayList entries) {
    int count = Math.ceilDiv(cell.remaining(), Integer.BYTES);
    int start = cell.skip(count * Integer.BYTES);
    int first = entries.size();
    if (first + count > entries.elements().length) {
      entries.ensureCapacity(first + count + first / 2);
    }
    entries.size(first + count);
    int[] elements = entries.elements();
    byte[] bytes = cell.array();
    for (int i = 0; i < count; i++) {
      elements[first + i] = Bytes.getInt(bytes, start + i * Integer.BYTES);
    }
  }

  /** Writes a row's cells, none if it has no entries. */
  public static void write(long row, IntArrayList entries, ByteWriter scratch, CellSink out) {
    int[] elements = entries.elements();
    for (int start = 0; start < entries.size(); start += CHUNK) {
      scratch.clear();
      for (int i = start, end = Math.min(entries.size(), start + CHUNK); i < end; i++) {
        scratch.putInt(elements[i]);
      }
      out.add(row, start / CHUNK, scratch.array(), 0, scratch.size());
    }
  }
}
