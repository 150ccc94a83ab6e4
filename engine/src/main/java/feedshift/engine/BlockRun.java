package feedshift.engine;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A run in the engine's block format, which is the same in memory and in a file. */
abstract sealed class BlockRun implements Run permits MemoryRun, FileRun {
  private final @Nullable RunTable[] tables;
  private final long heapBytes;

  /** Takes each table's segments, by table id. */
  BlockRun(List<List<Segment>> segments) {
    tables = new RunTable[segments.size()];
    long bytes = 0;
    for (int id = 0; id < tables.length; id++) {
      if (!segments.get(id).isEmpty()) {
        RunTable table = new RunTable(segments.get(id));
        tables[id] = table;
        bytes += table.heapBytes();
      }
    }
    heapBytes = bytes;
  }

  final @Nullable RunTable content(Table table) {
    return table.id() < tables.length ? tables[table.id()] : null;
  }

  final long heapBytes() {
    return heapBytes;
  }

  @Override
  public final boolean mayContain(Table table, long row, long column) {
    RunTable content = content(table);
    return content != null
        && content.probe(
                row, table.readByRow() ? Long.MAX_VALUE : column, Filter.hash(table, row, column))
            != 0;
  }

  @Override
  public final Cells cells(Table table) {
    return new BlockCursor(
        content(table), this instanceof FileRun file ? new FileWindow(file) : null);
  }
}
