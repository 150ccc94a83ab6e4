package feedshift.liststore;

import feedshift.engine.CellSink;
import feedshift.engine.Cells;
import feedshift.engine.Run;
import feedshift.engine.RunsSnapshot;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A version: each read takes its row from the base, and adds the layers that the row still lacks.
 */
final class ListSnapshot implements Snapshot {
  private final Base base;
  private final List<Window.Layer> layers;
  private final Runnable onClose;
  private final @Nullable RowCursor[] cursors;

  /** By the version that a row has reached in the base. Seldom more than one. */
  private final Long2ObjectArrayMap<Snapshot> sums = new Long2ObjectArrayMap<>(2);

  private boolean closed;

  ListSnapshot(Base base, List<Window.Layer> layers, Runnable onClose) {
    this.base = base;
    this.layers = layers;
    this.onClose = onClose;
    cursors = new RowCursor[base.tableCount()];
  }

  @Override
  public @Nullable ByteReader get(Table table, long row, long column) {
    return load(table, row).get(table, row, column);
  }

  @Override
  public List<Cells> row(Table table, long row) {
    return load(table, row).row(table, row);
  }

  @Override
  public void scanRow(Table table, long row, CellSink out) {
    load(table, row).scanRow(table, row, out);
  }

  @Override
  public void scan(Table table, CellSink out, Pacer pacer) {
    base.scan(table, layers, out, pacer);
  }

  @Override
  public void expect(Table table, long[] rows, int count) {
    base.touch(table, rows, count);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      onClose.run();
    }
  }

  private Snapshot load(Table table, long row) {
    long reached = base.load(table, row, cursor(table));
    Snapshot sum = sums.get(reached);
    if (sum == null) {
      List<Run> runs = new ArrayList<>(layers.size() + 1);
      runs.add(new CursorRun(this::cursor));
      for (Window.Layer layer : layers) {
        if (layer.version() > reached) {
          runs.add(layer.run());
        }
      }
      sum = new RunsSnapshot(runs);
      sums.put(reached, sum);
    }
    return sum;
  }

  private RowCursor cursor(Table table) {
    RowCursor cursor = cursors[table.id()];
    if (cursor == null) {
      cursor = base.cursor(table);
      cursors[table.id()] = cursor;
    }
    return cursor;
  }
}
