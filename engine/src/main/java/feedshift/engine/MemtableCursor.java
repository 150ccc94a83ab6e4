package feedshift.engine;

import static feedshift.engine.RecordLog.NONE;

import feedshift.runtime.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A cursor over one table of a {@link MemtableRun}. It sorts the keys when it is made. */
final class MemtableCursor implements Cells {
  private final RecordLog log;
  private final boolean isByRow;

  /** For each key in order, the leading bits of its row over the address of its record. */
  private final long[] order;

  private final int count;
  private final RowParts parts;
  private final PartCursor ofRow = new PartCursor();
  private final ByteReader value = new ByteReader();
  private final int[] touched = new int[Touches.BATCH];
  private int next;
  private int record;

  MemtableCursor(RecordIndex index, int end) {
    log = index.log;
    isByRow = index.table.readByRow();
    parts = new RowParts(index.table, log);
    order = new long[index.slots()];
    int found = 0;
    for (int slot = 0; slot < order.length; slot++) {
      order[found] = index.recordIn(slot, end);
      found += Long.signum(order[found]);
    }
    count = found;
    sort(index.rowBits());
  }

  /**
   * One sort of plain numbers orders nearly all keys. Those that begin alike are compared whole.
   */
  private void sort(int rowBits) {
    int shift = Math.max(0, rowBits - (Integer.SIZE - 1));
    for (int i = 0; i < count; i++) {
      order[i] |= log.row((int) order[i]) >>> shift << Integer.SIZE;
    }
    Arrays.sort(order, 0, count);
    for (int from = 0, to = 1; from < count; from = to++) {
      while (to < count && (order[from] ^ order[to]) >>> Integer.SIZE == 0) {
        to++;
      }
      if (to - from > 1) {
        LongArrays.quickSort(
            order, from, to, (a, b) -> compare((int) a, log.row((int) b), columnOf((int) b)));
      }
    }
  }

  private long columnOf(int address) {
    return isByRow ? 0 : log.word(address);
  }

  private int compare(int address, long row, long column) {
    int byRow = Long.compare(log.row(address), row);
    return byRow != 0 ? byRow : Long.compare(columnOf(address), column);
  }

  @Override
  public boolean seek(long row, long column) {
    next = 0;
    for (int high = count; next < high; ) {
      int middle = (next + high) >>> 1;
      if (compare((int) order[middle], row, isByRow ? 0 : column) < 0) {
        next = middle + 1;
      } else {
        high = middle;
      }
    }
    ofRow.leaveBlock();
    boolean hasCell = next();
    while (hasCell && row() == row && column() < column) {
      hasCell = next();
    }
    return hasCell;
  }

  @Override
  public boolean next() {
    while (!isByRow || !ofRow.next()) {
      if (next == count) {
        return false;
      }
      if (next % Touches.BATCH == 0) {
        touchAhead();
      }
      record = (int) order[next++];
      if (!isByRow) {
        return true;
      }
      enterRow();
    }
    return true;
  }

  private void enterRow() {
    if (parts.isOnlyPart(record)) {
      ofRow.enter(log.pageOf(record), RecordLog.valueAt(record), log.length(record), row());
    } else {
      BlockWriter sum = parts.sum(record, NONE);
      ofRow.enter(sum.array(), 0, sum.size(), row());
    }
  }

  /** Touches the next keys' records, and then their older parts, one depth at a time. */
  private void touchAhead() {
    int left = Math.min(touched.length, count - next);
    for (int i = 0; i < left; i++) {
      touched[i] = (int) order[next + i];
    }
    long sum = 0;
    while (left > 0) {
      for (int i = 0; i < left; i++) {
        sum += log.touch(touched[i]);
      }
      int deeper = 0;
      for (int i = 0; isByRow && i < left; i++) {
        touched[deeper] = RowParts.below(log.word(touched[i]));
        deeper += Integer.signum(touched[deeper]);
      }
      left = deeper;
    }
    Touches.keep(sum);
  }

  @Override
  public long row() {
    return log.row(record);
  }

  @Override
  public long column() {
    return isByRow ? ofRow.column() : log.word(record);
  }

  @Override
  public ByteReader value() {
    return isByRow ? ofRow.value() : log.value(record, value);
  }
}
