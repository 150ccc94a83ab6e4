package feedshift.views;

import feedshift.engine.CellSink;
import feedshift.engine.Touches;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Turns deliveries into the sorted rows of one feed table. */
final class FeedWriter {
  /** Past this many, the changed rows are not worth remembering. */
  private static final int MOST_LISTED_ROWS = 1 << 15;

  private static final int FEW_TIES = 8;
  private static final int TIE_FIELDS = 4;

  private final PostDirectory directory;
  private final CellSink out;
  private final Pacer pacer;
  private final LongArrayList keys = new LongArrayList();
  private final KeySorter sorter = new KeySorter();
  private final IntArrayList entries = new IntArrayList();
  private final ByteWriter cell = new ByteWriter();
  private final LongArrayList rows = new LongArrayList();

  FeedWriter(PostDirectory directory, CellSink out, Pacer pacer) {
    this.directory = directory;
    this.out = out;
    this.pacer = pacer;
  }

  /** Turns the second field of a delivery into {@link SortKey}s. */
  @FunctionalInterface
  interface Expander {
    void expand(long delivery, LongArrayList into);

    /** See {@link Touches}. */
    default long touch(long delivery) {
      return 0;
    }
  }

  /**
   * Writes records of a subject and a delivery. Returns the rows, sorted, or null if they are many.
   */
  long @Nullable [] write(Records deliveries, Expander expander) {
    deliveries.sort(1, pacer);
    for (int start = 0, end; start < deliveries.size(); start = end) {
      end = deliveries.endOfGroup(start);
      keys.clear();
      for (int delivery = start; delivery < end; delivery++) {
        if (delivery % Touches.BATCH == 0) {
          touch(deliveries, delivery, expander);
        }
        expander.expand(deliveries.get(delivery, 1), keys);
      }
      writeRow(deliveries.get(start, 0));
    }
    return rows.size() > MOST_LISTED_ROWS ? null : rows.toLongArray();
  }

  private static void touch(Records deliveries, int from, Expander expander) {
    long sum = 0;
    for (int i = from, end = Math.min(deliveries.size(), from + Touches.BATCH); i < end; i++) {
      sum += expander.touch(deliveries.get(i, 1));
    }
    Touches.keep(sum);
  }

  private void writeRow(long row) {
    long[] sorted = keys.elements();
    sorter.sort(sorted, keys.size());
    entries.clear();
    entries.ensureCapacity(keys.size());
    int tieStart = 0;
    for (int i = keys.size() - 1; i >= 0; i--) {
      entries.add(SortKey.entry(sorted[i]));
      if (i == 0 || !SortKey.sameStep(sorted[i], sorted[i - 1])) {
        if (entries.size() - tieStart > 1) {
          sortTies(tieStart);
        }
        tieStart = entries.size();
      }
    }
    FeedCells.write(row, entries, cell, out);
    if (rows.size() <= MOST_LISTED_ROWS) {
      rows.add(row);
    }
  }

  /** Sorts the entries from a place on. Many read their headers once, not in each comparison. */
  private void sortTies(int from) {
    int count = entries.size() - from;
    if (count <= FEW_TIES) {
      IntArrays.quickSort(
          entries.elements(),
          from,
          entries.size(),
          (a, b) -> directory.compare(FeedCells.ordinal(a), FeedCells.ordinal(b)));
      return;
    }
    Records ties = new Records(TIE_FIELDS, count);
    Header header = new Header();
    for (int i = 0; i < count; i++) {
      int entry = entries.getInt(from + i);
      directory.read(FeedCells.ordinal(entry), header);
      ties.add(Long.MAX_VALUE - header.time, Long.MAX_VALUE - header.id);
      ties.set(i, 2, Long.MAX_VALUE - header.author);
      ties.set(i, 3, Integer.toUnsignedLong(Integer.rotateLeft(entry, 1)));
    }
    ties.sort(TIE_FIELDS, pacer);
    for (int i = 0; i < count; i++) {
      entries.set(from + i, Integer.rotateRight((int) ties.get(i, 3), 1));
    }
  }
}
