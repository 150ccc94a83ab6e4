package feedshift.liststore;

import feedshift.engine.Cells;
import feedshift.engine.Run;
import feedshift.engine.Table;
import java.util.function.Function;

/** Shows cursors to the engine's merging as a run. */
record CursorRun(Function<Table, Cells> cursors) implements Run {
  @Override
  public boolean mayContain(Table table, long row, long column) {
    return true;
  }

  @Override
  public Cells cells(Table table) {
    return cursors.apply(table);
  }

  @Override
  public long bytes() {
    return 0;
  }
}
