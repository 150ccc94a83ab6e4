package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;

/** Merges one table's cursors. What only one cursor has is passed on without the table's merger. */
final class TableMerge {
  private final Table.Merger merger;
  private final WorkMeter meter;
  private final List<Table.RowPart> rowParts = new ArrayList<>();

  /** The cursors that have cells left, by key and then age. Few, so an array beats a heap. */
  private final Part[] queue;

  private int queued;
  private final long lastRow;

  /** Merges the rows up to {@code lastRow} of cursors, oldest first, that stand at a cell. */
  static void merge(
      Table table, List<Cells> cursors, long lastRow, boolean isWhole, CellSink out, Pacer pacer) {
    new TableMerge(table, cursors, lastRow, pacer).drainTo(isWhole, out);
  }

  private TableMerge(Table table, List<Cells> cursors, long lastRow, Pacer pacer) {
    merger = table.merger();
    meter = new WorkMeter(pacer);
    this.lastRow = lastRow;
    queued = cursors.size();
    queue = new Part[queued];
    for (int age = queued - 1; age >= 0; age--) {
      queue[age] = new Part(cursors.get(age), age, merger instanceof Table.RowMerger);
      settle(age);
    }
  }

  private void drainTo(boolean isWhole, CellSink out) {
    switch (merger) {
      case Table.CellMerger cells -> mergeCells(new CellSum(cells), out);
      case Table.RowMerger rows -> mergeRows(rows, isWhole, out);
    }
  }

  private void mergeCells(CellSum sum, CellSink out) {
    while (queued > 0) {
      Part first = queue[0];
      ByteReader value = first.value();
      int equal = 1;
      while (equal < queued && queue[equal].hasKeyOf(first)) {
        value = sum.add(value, queue[equal++].value());
      }
      out.add(first.row, first.column, value.array(), value.position(), value.remaining());
      for (int i = equal - 1; i > 0; i--) {
        queue[i].next();
        settle(i);
      }
      first.next();
      passOnRows(first, queued == 1 ? Long.MAX_VALUE : queue[1].row, out);
      settle(0);
    }
  }

  /** Most cells are the oldest run's, and go on without a look at the other cursors. */
  private static void passOnRows(Part part, long endRow, CellSink out) {
    for (; !part.ended && part.row < endRow; part.next()) {
      ByteReader value = part.value();
      out.add(part.row, part.column, value.array(), value.position(), value.remaining());
    }
  }

  private void mergeRows(Table.RowMerger rows, boolean isWhole, CellSink out) {
    while (queued > 0) {
      Part first = queue[0];
      long row = first.row;
      int equal = 1;
      while (equal < queued && queue[equal].row == row) {
        equal++;
      }
      if (equal == 1) {
        do {
          ByteReader value = first.value();
          out.add(row, first.cells.column(), value.array(), value.position(), value.remaining());
        } while (first.next());
      } else {
        rowParts.clear();
        for (int i = 0; i < equal; i++) {
          rowParts.add(queue[i]);
        }
        rows.merge(row, rowParts, isWhole, out);
      }
      for (int i = equal - 1; i >= 0; i--) {
        queue[i].leave(row);
        settle(i);
      }
    }
  }

  /** Moves a part to its place among those after it, which are in order, or drops it at its end. */
  private void settle(int index) {
    Part part = queue[index];
    if (part.ended) {
      System.arraycopy(queue, index + 1, queue, index, --queued - index);
      return;
    }
    int at = index;
    while (at + 1 < queued && queue[at + 1].isBefore(part)) {
      queue[at] = queue[at + 1];
      at++;
    }
    if (at != index) {
      queue[at] = part;
    }
  }

  private final class Part implements Table.RowPart {
    final Cells cells;
    final int age;
    final boolean wholeRows;
    long row;
    long column;
    boolean ended;

    Part(Cells cells, int age, boolean wholeRows) {
      this.cells = cells;
      this.age = age;
      this.wholeRows = wholeRows;
      readKey();
    }

    private void readKey() {
      row = cells.row();
      column = wholeRows ? 0 : cells.column();
      ended = row > lastRow;
    }

    boolean hasKeyOf(Part other) {
      return row == other.row && column == other.column;
    }

    boolean isBefore(Part other) {
      if (row != other.row) {
        return row < other.row;
      }
      return column != other.column ? column < other.column : age < other.age;
    }

    /** Passes over any cells of the row that a merger left. */
    void leave(long merged) {
      while (!ended && row == merged) {
        next();
      }
    }

    @Override
    public ByteReader value() {
      ByteReader value = cells.value();
      meter.count(value.remaining());
      return value;
    }

    @Override
    public boolean next() {
      long before = row;
      if (ended || !cells.next()) {
        ended = true;
        return false;
      }
      readKey();
      return row == before;
    }
  }
}
