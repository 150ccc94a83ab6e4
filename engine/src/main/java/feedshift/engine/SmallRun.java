package feedshift.engine;

import feedshift.runtime.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A run on its way into a {@link Memtable}. It is read only once, in order, so it is plain arrays
 * with no blocks, index or filter. Its cells are numbered across all tables.
 */
final class SmallRun implements Run {
  /** The cells of one table. */
  record Stretch(Table table, int from, int to) {}

  private static final int FIELDS = 3;

  final List<Stretch> stretches = new ArrayList<>();

  /** Each cell's row and column, and where its value ends. */
  private long[] cells;

  private final Values values;
  private int count;

  private SmallRun(int expectedCells, int expectedValueBytes) {
    cells = new long[FIELDS * (expectedCells + 1)];
    values = new Values(expectedValueBytes);
  }

  long row(int cell) {
    return cells[FIELDS * cell];
  }

  long column(int cell) {
    return cells[FIELDS * cell + 1];
  }

  ByteReader value(int cell, ByteReader into) {
    int start = cell == 0 ? 0 : (int) cells[FIELDS * cell - 1];
    return into.wrap(values.array(), start, (int) cells[FIELDS * cell + 2] - start);
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * FIELDS * count + values.size();
  }

  @Override
  public Cells cells(Table table) {
    return indexed().cells(table);
  }

  /** The same cells as a run that can be searched. */
  Run indexed() {
    try (RunBuilder out = MemoryRun.builder()) {
      copyTo(out);
      return out.finish();
    }
  }

  /** Returns the sink of the last table. */
  private @Nullable CellSink copyTo(RunBuilder out) {
    ByteReader value = new ByteReader();
    CellSink sink = null;
    for (Stretch stretch : stretches) {
      sink = out.table(stretch.table);
      for (int cell = stretch.from; cell < stretch.to; cell++) {
        value(cell, value);
        sink.add(row(cell), column(cell), value.array(), value.position(), value.remaining());
      }
    }
    return sink;
  }

  /** How large a store's last small run was. The next is much alike, and need not grow. */
  record Size(int cells, int valueBytes) {
    static final Size NONE = new Size(0, 0);
  }

  Size size() {
    return new Size(count, values.size());
  }

  /** Builds a small run, and hands over to another builder if it turns out larger. */
  static final class Builder implements RunBuilder, CellSink {
    private final SmallRun run;
    private final long mostBytes;
    private final Supplier<RunBuilder> forLarger;
    private @Nullable RunBuilder larger;
    private @Nullable CellSink toLarger;
    private @Nullable Table table;
    private int lastTableId = -1;
    private int tableStart;

    Builder(Size usual, long mostBytes, Supplier<RunBuilder> forLarger) {
      run = new SmallRun(usual.cells + usual.cells / 8, usual.valueBytes + usual.valueBytes / 8);
      this.mostBytes = mostBytes;
      this.forLarger = forLarger;
    }

    @Override
    public CellSink table(Table next) {
      if (larger != null) {
        return larger.table(next);
      }
      BlockRunBuilder.checkOrder(next, lastTableId);
      endTable();
      table = next;
      lastTableId = next.id();
      return this;
    }

    private void endTable() {
      if (table != null && run.count > tableStart) {
        run.stretches.add(new Stretch(table, tableStart, run.count));
      }
      tableStart = run.count;
      table = null;
    }

    @Override
    public void add(long row, long column, byte[] value, int offset, int length) {
      if (toLarger != null) {
        toLarger.add(row, column, value, offset, length);
        return;
      }
      int last = run.count - 1;
      BlockRunBuilder.checkOrder(
          table,
          row,
          column,
          last < tableStart ? -1 : run.row(last),
          run.column(Math.max(0, last)));
      int at = FIELDS * run.count++;
      if (at == run.cells.length) {
        run.cells = Arrays.copyOf(run.cells, 2 * at);
      }
      run.values.add(value, offset, length);
      run.cells[at] = row;
      run.cells[at + 1] = column;
      run.cells[at + 2] = run.values.size();
      if (run.bytes() > mostBytes) {
        endTable();
        larger = forLarger.get();
        toLarger = run.copyTo(larger);
      }
    }

    @Override
    public Run finish() {
      if (larger != null) {
        return larger.finish();
      }
      endTable();
      return run.count == 0 ? MemoryRun.EMPTY : run;
    }

    @Override
    public void close() {
      if (larger != null) {
        larger.close();
      }
    }
  }
}
