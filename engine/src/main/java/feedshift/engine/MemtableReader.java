package feedshift.engine;

import static feedshift.engine.RecordLog.NONE;

import feedshift.runtime.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Point and row reads of one table in a {@link MemtableRun}. One thread uses it at a time. */
final class MemtableReader {
  private record Stamp(Object memtable, int newestPart) {}

  private final RecordIndex index;
  private final RecordLog log;
  private final int end;
  private final Object memtableStamp;
  private final ByteReader value = new ByteReader();
  private @Nullable RowParts parts;

  MemtableReader(RecordIndex index, int end, Object memtableStamp) {
    this.index = index;
    this.end = end;
    this.memtableStamp = memtableStamp;
    log = index.log;
  }

  long touchSlot(long hash) {
    return index.touchSlot(hash);
  }

  /** Above 0 if the run may hold the key. That number is then good for {@link #touch}. */
  int guess(long hash) {
    return index.guess(hash);
  }

  long touch(int guess) {
    return log.touch(guess);
  }

  /** Touches the rest of a long value. */
  long touchValue(int guess) {
    byte[] page = log.pageOf(guess);
    int start = RecordLog.valueAt(guess);
    long sum = 0;
    for (int at = Math.min(log.length(guess), Touches.MOST_BYTES) - 1;
        at >= Touches.LINE_BYTES - RecordLog.HEAD_BYTES;
        at -= Touches.LINE_BYTES) {
      sum += page[start + at];
    }
    return sum;
  }

  /** A cell's value, which is good until the next call. */
  @Nullable ByteReader get(long row, long column, long hash) {
    int record = index.recordIn(index.find(row, column, hash), end);
    if (record == NONE) {
      return null;
    }
    if (!index.table.readByRow()) {
      return log.value(record, value);
    }
    CellSum sum = new CellSum((Table.CellMerger) index.table.merger());
    ByteReader total = null;
    for (Cells part : parts().open(record, NONE)) {
      if (part.seek(row, column) && part.column() == column) {
        total = total == null ? part.value() : sum.add(total, part.value());
      }
    }
    return total;
  }

  /** Adds a cursor for each part of a row, oldest first. They are good until the next call. */
  void addCursors(long row, List<Cells> into) {
    int newest = newestPart(row);
    if (newest != NONE) {
      List<PartCursor> opened = parts().open(newest, NONE);
      for (int i = 0; i < opened.size(); i++) {
        into.add(opened.get(i));
      }
    }
  }

  /** As {@link Snapshot#stamp}. Records never change, so the newest stands for all below it. */
  Object stamp(long row) {
    return new Stamp(memtableStamp, newestPart(row));
  }

  private int newestPart(long row) {
    return index.recordIn(index.find(row, 0, index.table.slotHash(row, 0)), end);
  }

  private RowParts parts() {
    if (parts == null) {
      parts = new RowParts(index.table, log);
    }
    return parts;
  }
}
