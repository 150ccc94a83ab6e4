package feedshift.views.counters;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/** A subject's counters: a mask of the slots that are not zero, then their values. */
public final class CounterCell {
  private CounterCell() {}

  public static void write(long[] counts, ByteWriter out) {
    long mask = 0;
    for (int slot = 0; slot < counts.length; slot++) {
      mask |= counts[slot] == 0 ? 0 : 1L << slot;
    }
    out.putVarLong(mask);
    for (; mask != 0; mask &= mask - 1) {
      out.putVarLong(counts[Long.numberOfTrailingZeros(mask)]);
    }
  }

  public static void read(ByteReader cell, long[] counts, int from) {
    for (long mask = cell.getVarLong(); mask != 0; mask &= mask - 1) {
      counts[from + Long.numberOfTrailingZeros(mask)] = cell.getVarLong();
    }
  }

  static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    long olderMask = older.getVarLong();
    long newerMask = newer.getVarLong();
    out.putVarLong(olderMask | newerMask);
    for (long mask = olderMask | newerMask; mask != 0; mask &= mask - 1) {
      long slot = Long.lowestOneBit(mask);
      out.putVarLong(
          ((olderMask & slot) == 0 ? 0 : older.getVarLong())
              + ((newerMask & slot) == 0 ? 0 : newer.getVarLong()));
    }
  }
}
