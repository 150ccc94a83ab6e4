package feedshift.liststore;

import feedshift.engine.CellSink;
import feedshift.engine.Cells;
import feedshift.engine.Run;
import feedshift.engine.Runs;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * All cells up to some version. A run is folded in row by row, in order of table and row, and a
 * watermark tells readers how far that has got.
 *
 * <p>A row's new form is built with no lock, and the write lock covers only putting it in place.
 * Nothing that a reader has been given is ever overwritten, so the read lock covers only a lookup.
 */
final class Base {
  private final List<Table> tables;
  private final BaseTable[] contents;
  private final int buckets;

  private final StampedLock rowLock = new StampedLock();
  private volatile long version;
  private long foldingVersion;
  private int markTable;
  private long markRow;

  /** Held while folding. Scans take it only to count themselves in and out. */
  private final Object foldLock = new Object();

  private int scans;
  private int sourceTable;
  private @Nullable FoldSource source;
  private volatile long bytes;

  Base(List<Table> tables, int buckets) {
    this.tables = tables;
    this.buckets = buckets;
    contents =
        this.tables.stream()
            .map(table ->
                switch (table.merger()) {
                  case Table.RowMerger _ -> new FeedRows(buckets);
                  case Table.CellMerger merger -> new CellRows(merger, buckets);
                })
            .toArray(BaseTable[]::new);
  }

  /** The version that every row has reached. */
  long version() {
    return version;
  }

  long bytes() {
    return bytes;
  }

  int tableCount() {
    return contents.length;
  }

  RowCursor cursor(Table table) {
    return contents[table.id()].cursor();
  }

  /** Loads a row into the cursor, and returns the version that the row has reached. */
  long load(Table table, long row, RowCursor cursor) {
    long stamp = rowLock.readLock();
    try {
      cursor.load(row);
      return row <= lastFoldedRow(table) ? foldingVersion : version;
    } finally {
      rowLock.unlockRead(stamp);
    }
  }

  void touch(Table table, long[] rows, int count) {
    long stamp = rowLock.readLock();
    try {
      contents[table.id()].touch(rows, count);
    } finally {
      rowLock.unlockRead(stamp);
    }
  }

  /** Starts or goes on folding a layer, and returns what is left of the budget. */
  long fold(Window.Layer layer, long budgetBytes) {
    synchronized (foldLock) {
      if (scans > 0) {
        return 0;
      }
      long left = budgetBytes;
      while (left > 0 && sourceTable < contents.length) {
        if (source == null) {
          source = new FoldSource(layer.run(), tables.get(sourceTable), contents[sourceTable]);
        }
        while (left > 0 && source.hasCell()) {
          foldRow(source, layer.version());
          left -= source.takeBytesRead();
        }
        if (!source.hasCell()) {
          source = null;
          sourceTable++;
        }
      }
      if (sourceTable == contents.length) {
        sourceTable = 0;
        long stamp = rowLock.writeLock();
        version = layer.version();
        foldingVersion = layer.version();
        rowLock.unlockWrite(stamp);
      }
      bytes = Arrays.stream(contents).mapToLong(BaseTable::bytes).sum();
      return left;
    }
  }

  /** Passes on the sum of a table and the layers. Folding rests meanwhile. */
  void scan(Table table, List<Window.Layer> layers, CellSink out, Pacer pacer) {
    synchronized (foldLock) {
      scans++;
    }
    try {
      List<Run> runs = new ArrayList<>();
      long lastFolded = lastFoldedRow(table);
      for (Window.Layer layer : layers) {
        if (layer.version() > foldingVersion) {
          runs.add(layer.run());
        } else if (layer.version() > version && lastFolded < Long.MAX_VALUE) {
          runs.add(new CursorRun(_ -> new CellsFrom(layer.run().cells(table), lastFolded + 1)));
        }
      }
      long[] rows = scanRowsOutside(runs, table, out, pacer);
      Arrays.sort(rows);
      runs.addFirst(new CursorRun(_ -> new TableCursor(contents[table.id()], rows)));
      Runs.scan(table, runs, out, pacer);
    } finally {
      synchronized (foldLock) {
        scans--;
      }
    }
  }

  /**
   * Passes on the rows that none of the runs has, and returns the others. Nearly all rows go this
   * way, bucket by bucket, which needs no sort and keeps to a small part of the memory at a time.
   */
  private long[] scanRowsOutside(List<Run> runs, Table table, CellSink out, Pacer pacer) {
    LongSet changed = new LongOpenHashSet();
    for (Run run : runs) {
      for (Cells cells = run.cells(table); cells.next(); ) {
        changed.add(cells.row());
      }
    }
    BaseTable content = contents[table.id()];
    LongArrayList others = new LongArrayList();
    for (int bucket = 0; bucket < buckets; bucket++) {
      LongArrayList rows = content.rows(bucket);
      rows.removeIf(row -> changed.contains(row) && others.add(row));
      for (Cells cells = new TableCursor(content, rows.toLongArray()); cells.next(); ) {
        ByteReader value = cells.value();
        out.add(cells.row(), cells.column(), value.array(), value.position(), value.remaining());
      }
      pacer.step();
    }
    return others.toLongArray();
  }

  private long lastFoldedRow(Table table) {
    return table.id() < markTable ? Long.MAX_VALUE : table.id() == markTable ? markRow : -1;
  }

  private void foldRow(FoldSource cells, long toVersion) {
    long row = cells.startRow();
    Runnable commit = contents[sourceTable].prepare(row, cells);
    long stamp = rowLock.writeLock();
    try {
      commit.run();
      foldingVersion = toVersion;
      markTable = sourceTable;
      markRow = row;
    } finally {
      rowLock.unlockWrite(stamp);
    }
  }
}
