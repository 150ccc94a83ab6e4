package feedshift.engine;

import feedshift.runtime.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Point and row reads of one table in a snapshot. Cursors are made when first needed, and kept. */
final class TableReader {
  private final Table table;
  private final List<? extends Run> runs;
  private final @Nullable RunTable[] contents;
  private final @Nullable Cells[] cursors;
  private final int[] candidates;
  private final List<Cells> rowCursors = new ArrayList<>();
  private @Nullable CellSum sum;

  TableReader(Table table, List<? extends Run> runs) {
    this.table = table;
    this.runs = runs;
    contents = new RunTable[runs.size()];
    cursors = new Cells[runs.size()];
    candidates = new int[runs.size()];
    for (int i = 0; i < contents.length; i++) {
      contents[i] = runs.get(i) instanceof BlockRun own ? own.content(table) : null;
    }
  }

  @Nullable ByteReader get(long row, long column) {
    return get(row, column, candidates, 0, findCandidates(row, column, candidates, 0));
  }

  /** Adds up a key's values in the runs that {@link #findCandidates} listed. */
  @Nullable ByteReader get(long row, long column, int[] listed, int from, int to) {
    ByteReader value = null;
    for (int i = from; i < to; i++) {
      Cells cells = cursor(listed[i]);
      if (cells.seek(row, column) && cells.row() == row && cells.column() == column) {
        value = value == null ? cells.value() : sum().add(value, cells.value());
      }
    }
    return value;
  }

  List<Cells> row(long row) {
    if (!table.readByRow()) {
      throw new IllegalArgumentException(table.name() + " is not read by row");
    }
    rowCursors.clear();
    int count = findCandidates(row, 0, candidates, 0);
    for (int i = 0; i < count; i++) {
      Cells cells = cursor(candidates[i]);
      if (cells.seek(row, 0) && cells.row() == row) {
        rowCursors.add(cells);
      }
    }
    return rowCursors;
  }

  int runCount() {
    return contents.length;
  }

  /**
   * Lists the runs that may hold a key, from a place on, and returns the list's end. It asks all
   * filters before any block is read, so that their cache misses overlap.
   */
  int findCandidates(long row, long column, int[] into, int from) {
    long hash = Filter.hash(table, row, column);
    long filterColumn = table.readByRow() ? Long.MAX_VALUE : column;
    int count = from;
    for (int i = 0; i < contents.length; i++) {
      RunTable content = contents[i];
      into[count] = i;
      if (content != null) {
        count += content.probe(row, filterColumn, hash);
      } else if (runs.get(i).mayContain(table, row, column)) {
        count++;
      }
    }
    return count;
  }

  long touchIndex(int run, long row, long column) {
    RunTable content = contents[run];
    return content == null ? 0 : content.touchIndex(row, column);
  }

  long touchBlock(int run, long row, long column) {
    RunTable content = contents[run];
    return content == null ? 0 : content.touchBlock(row, column);
  }

  private Cells cursor(int run) {
    Cells cells = cursors[run];
    if (cells == null) {
      cells = runs.get(run).cells(table);
      cursors[run] = cells;
    }
    return cells;
  }

  private CellSum sum() {
    if (sum == null) {
      sum = new CellSum((Table.CellMerger) table.merger());
    }
    return sum;
  }
}
