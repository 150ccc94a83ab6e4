package feedshift.views.directory;

import feedshift.engine.Cells;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Walks one row of the directory from a column on, for only as long as the caller wants. */
final class RowWalk {
  private final long row;
  private final IntConsumer onRecords;
  private final List<Cells> runs = new ArrayList<>();

  /** The current cell's records, with siblings side by side. */
  final List<PostRecord> records = new ArrayList<>();

  long column;

  RowWalk(Snapshot snapshot, Table table, long row, long firstColumn) {
    this(snapshot, table, row, firstColumn, _ -> {});
  }

  /** {@code onRecords} hears how many each cell has. */
  RowWalk(Snapshot snapshot, Table table, long row, long firstColumn, IntConsumer onRecords) {
    this.onRecords = onRecords;
    this.row = row;
    for (Cells cells : snapshot.row(table, row)) {
      if (cells.column() >= firstColumn || (cells.seek(row, firstColumn) && cells.row() == row)) {
        runs.add(cells);
      }
    }
  }

  /** Moves to the first cell, or to the next. False at the row's end. */
  boolean next() {
    records.clear();
    column = nextColumn();
    for (int i = runs.size() - 1; i >= 0; i--) {
      Cells cells = runs.get(i);
      if (cells.column() == column) {
        PostRecord.readInto(records, cells.value());
        if (!cells.next() || cells.row() != row) {
          runs.remove(i);
        }
      }
    }
    onRecords.accept(PostRecord.unite(records).size());
    return !records.isEmpty();
  }

  boolean hasNext() {
    return !runs.isEmpty();
  }

  long nextColumn() {
    long next = Long.MAX_VALUE;
    for (Cells cells : runs) {
      next = Math.min(next, cells.column());
    }
    return next;
  }

  /** What {@link #next} would have to read. */
  long nextBytes() {
    long next = nextColumn();
    long bytes = 0;
    for (Cells cells : runs) {
      bytes += cells.column() == next ? cells.value().remaining() : 0;
    }
    return bytes;
  }

  /** Gives the records of each post in the current cell. */
  void forEachPost(Consumer<List<PostRecord>> visitor) {
    for (int from = 0, to = 1; from < records.size(); to++) {
      if (to == records.size() || records.get(to).id() != records.get(from).id()) {
        visitor.accept(records.subList(from, to));
        from = to;
      }
    }
  }
}
