package feedshift.engine;

import org.jspecify.annotations.Nullable;

/** A {@link Memtable} as it was at one version: its records below an address. */
final class MemtableRun implements Run {
  final Memtable memtable;
  private final @Nullable RecordIndex[] indexes;
  private final int end;
  private final long bytes;

  MemtableRun(Memtable memtable, @Nullable RecordIndex[] indexes, int end, long bytes) {
    this.memtable = memtable;
    this.indexes = indexes;
    this.end = end;
    this.bytes = bytes;
  }

  /** A new reader, or null if the run has no cells of the table. */
  @Nullable MemtableReader reader(Table table) {
    RecordIndex index = indexOf(table);
    return index == null ? null : new MemtableReader(index, end, memtable.stamp);
  }

  /** Sorts the table's keys, so a cursor is costly to make. */
  @Override
  public Cells cells(Table table) {
    RecordIndex index = indexOf(table);
    return index == null ? MemoryRun.EMPTY.cells(table) : new MemtableCursor(index, end);
  }

  private @Nullable RecordIndex indexOf(Table table) {
    return table.id() < indexes.length ? indexes[table.id()] : null;
  }

  @Override
  public long bytes() {
    return bytes;
  }
}
