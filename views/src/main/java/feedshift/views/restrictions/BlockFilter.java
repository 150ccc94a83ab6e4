package feedshift.views.restrictions;

import feedshift.engine.CellSink;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.BlockMarks;
import feedshift.views.sort.RecordCursor;
import java.util.PrimitiveIterator;
import java.util.function.IntConsumer;

/**
 * The set of all {@link BlockMarks}. With it, the shard of any feed can tell that a viewer has no
 * blocks, so such a viewer's page asks no other shard. A mark's high half is the row, and the row's
 * one cell lists the low halves in rising order, in two bytes each.
 */
final class BlockFilter {
  private static final int LOW_BITS = BlockMarks.BITS / 2;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;
  private static final int END = Integer.MAX_VALUE;

  private BlockFilter() {}

  static boolean mayHold(Snapshot snapshot, long user) {
    int mark = BlockMarks.of(user);
    ByteReader cell = snapshot.get(RestrictionTables.FILTER, mark >>> LOW_BITS, 0);
    int low = cell == null ? END : next(cell);
    while (cell != null && low < (mark & LOW_MASK)) {
      low = next(cell);
    }
    return low == (mark & LOW_MASK);
  }

  /** Takes sorted marks from a shard's slices and from the headers, and passes each on once. */
  static void write(
      RecordCursor own, PrimitiveIterator.OfInt shared, CellSink out, IntConsumer onMark) {
    ByteWriter cell = new ByteWriter();
    int nextShared = shared.hasNext() ? shared.nextInt() : END;
    for (int mark = lowest(own, nextShared); mark != END; ) {
      int row = mark >>> LOW_BITS;
      for (cell.clear(); mark >>> LOW_BITS == row; mark = lowest(own, nextShared)) {
        put(mark & LOW_MASK, cell);
        onMark.accept(mark);
        while (own.isAt(mark)) {
          own.advance();
        }
        if (nextShared == mark) {
          nextShared = shared.hasNext() ? shared.nextInt() : END;
        }
      }
      out.add(row, 0, cell.array(), 0, cell.size());
    }
  }

  private static int lowest(RecordCursor marks, int other) {
    return marks.hasRecord() ? Math.min((int) marks.get(0), other) : other;
  }

  static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    for (int one = next(older), other = next(newer); one != END || other != END; ) {
      int lowest = Math.min(one, other);
      put(lowest, out);
      one = one == lowest ? next(older) : one;
      other = other == lowest ? next(newer) : other;
    }
  }

  private static int next(ByteReader cell) {
    return cell.hasRemaining() ? cell.getByte() | cell.getByte() << Byte.SIZE : END;
  }

  private static void put(int low, ByteWriter out) {
    out.putByte(low & 0xff).putByte(low >>> Byte.SIZE);
  }
}
