package feedshift.engine;

import static feedshift.engine.RecordLog.NONE;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Reads the records of a {@link Memtable}'s table that is read by row. Each is a <em>part</em>: one
 * step's cells of a row, as a block. Its word has the address of the next older part, under the
 * number of parts that have been added since the last were joined.
 */
final class RowParts {
  private final Table table;
  private final RecordLog log;
  private final List<PartCursor> cursors = new ArrayList<>();
  private final List<PartCursor> opened = new ArrayList<>();
  private final List<Table.RowPart> rowParts = Collections.unmodifiableList(opened);
  private final BlockWriter sum = new BlockWriter();
  private final CellSink toSum = this::addToSum;
  private long lastColumn;

  RowParts(Table table, RecordLog log) {
    this.table = table;
    this.log = log;
  }

  static long word(int below, int unjoined) {
    return (long) unjoined << Integer.SIZE | below;
  }

  static int below(long word) {
    return (int) word;
  }

  static int unjoined(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  /**
   * Cursors at the first cells of a record and of the parts below it, oldest first. They are good
   * until the next call.
   *
   * @param end the first part to leave out, or NONE
   */
  List<PartCursor> open(int newest, int end) {
    opened.clear();
    for (int part = newest; part != end; part = below(log.word(part))) {
      if (cursors.size() == opened.size()) {
        cursors.add(new PartCursor());
      }
      PartCursor cursor = cursors.get(opened.size());
      cursor.enter(log.pageOf(part), RecordLog.valueAt(part), log.length(part), log.row(part));
      // A join of parts that cancel out has no cells.
      if (cursor.next()) {
        opened.add(cursor);
      }
    }
    Collections.reverse(opened);
    return opened;
  }

  /** The sum of the same parts as a block without a checksum, which is good until the next call. */
  BlockWriter sum(int newest, int end) {
    sum.clear();
    lastColumn = 0;
    long row = log.row(newest);
    if (open(newest, end).size() > 1 && table.merger() instanceof Table.RowMerger rows) {
      rows.merge(row, rowParts, false, toSum);
    } else {
      TableMerge.merge(table, List.copyOf(opened), row, false, toSum, Pacer.NONE);
    }
    return sum;
  }

  private void addToSum(long row, long column, byte[] value, int offset, int length) {
    sum.add(0, column - lastColumn, value, offset, length);
    lastColumn = column;
  }

  /** Whether a record is all that there is of its row. */
  boolean isOnlyPart(int record) {
    return below(log.word(record)) == NONE;
  }
}
