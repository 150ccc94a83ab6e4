package feedshift.views;

import feedshift.engine.CellSink;
import feedshift.engine.Table;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Adds up the runs of a feed. New entries nearly always precede old ones, which costs one
 * comparison.
 */
final class FeedMerger implements Table.RowMerger {
  private static final int MOST_KEPT_ENTRIES = 1 << 16;
  private static final int EXPECTED_ENTRIES = 256;

  /** With so many new entries, touching all the old ones is quicker than missing on some. */
  private static final int DENSE_FROM_ONE_IN = 16;

  private static final class Buffers {
    final IntArrayList older = new IntArrayList();
    IntArrayList newer = new IntArrayList();
    IntArrayList merged = new IntArrayList();
    final ByteWriter cell = new ByteWriter();
  }

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private final FeedOrder order;

  FeedMerger(FeedOrder order) {
    this.order = order;
  }

  @Override
  public void merge(long row, List<Table.RowPart> parts, CellSink out) {
    Buffers buffers = BUFFERS.get();
    readAll(parts.getLast(), buffers.newer);
    for (int part = parts.size() - 2; part >= 0; part--) {
      readAll(parts.get(part), buffers.older);
      IntArrayList merged = buffers.merged;
      merge(buffers.older, buffers.newer, merged);
      buffers.merged = buffers.newer;
      buffers.newer = merged;
    }
    FeedCells.write(row, buffers.newer, buffers.cell, out);
    if (buffers.older.size() + buffers.newer.size() > MOST_KEPT_ENTRIES) {
      BUFFERS.remove();
    }
  }

  private static void readAll(Table.RowPart part, IntArrayList entries) {
    entries.clear();
    do {
      FeedCells.read(part.value(), entries);
    } while (part.next());
  }

  private void merge(IntArrayList older, IntArrayList newer, IntArrayList out) {
    out.clear();
    int taken = 0;
    if (!newer.isEmpty() && compare(newer.getInt(newer.size() - 1), older.getInt(0)) < 0) {
      out.addElements(0, newer.elements(), 0, newer.size());
    } else {
      boolean isDense = newer.size() > 2 && newer.size() > older.size() / DENSE_FROM_ONE_IN;
      int expected = 0;
      for (int i = 0; i < newer.size(); i++) {
        if (i % EXPECTED_ENTRIES == 0) {
          order.expect(newer.elements(), i, Math.min(newer.size(), i + EXPECTED_ENTRIES));
        }
        if (isDense && taken >= expected) {
          expected = Math.min(older.size(), taken + EXPECTED_ENTRIES);
          order.expect(older.elements(), taken, expected);
        }
        int entry = newer.getInt(i);
        int place = placeOf(entry, older, taken);
        out.addElements(out.size(), older.elements(), taken, place - taken);
        taken = place;
        if (place < older.size()
            && FeedCells.ordinal(older.getInt(place)) == FeedCells.ordinal(entry)) {
          if (older.getInt(taken++) == entry) {
            throw new DamagedData("a feed entry was applied twice");
          }
        } else {
          out.add(entry);
        }
      }
    }
    out.addElements(out.size(), older.elements(), taken, older.size() - taken);
  }

  /** A comparison misses the cache. Posts mostly arrive in order, so ordinals give a free guess. */
  private int placeOf(int entry, IntArrayList entries, int from) {
    int[] elements = entries.elements();
    int ordinal = FeedCells.ordinal(entry);
    if (from < entries.size() && FeedCells.ordinal(elements[from]) == ordinal) {
      return from; // an unfollow's removals mostly stand in a row
    }
    int guess = from;
    for (int left = entries.size() - from; left > 0; left /= 2) {
      guess += FeedCells.ordinal(elements[guess + left / 2]) > ordinal ? left - left / 2 : 0;
    }
    return Search.around(from, entries.size(), guess, i -> compare(elements[i], entry) < 0);
  }

  private int compare(int entry, int other) {
    return order.compare(FeedCells.ordinal(entry), FeedCells.ordinal(other));
  }
}
