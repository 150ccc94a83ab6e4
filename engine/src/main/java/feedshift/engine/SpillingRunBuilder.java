package feedshift.engine;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Builds a run on the heap, and moves it to a file once it outgrows its budget. */
final class SpillingRunBuilder implements RunBuilder, CellSink {
  private final long mostBytes;
  private final Supplier<BlockRunBuilder.Output> file;
  private final Pacer pacer;
  private final List<Table> tables = new ArrayList<>();
  private final MemoryRun.HeapOutput heap = new MemoryRun.HeapOutput();
  private BlockRunBuilder out;
  private boolean isInFile;

  SpillingRunBuilder(long mostBytes, Supplier<BlockRunBuilder.Output> file, Pacer pacer) {
    this.mostBytes = mostBytes;
    this.file = file;
    this.pacer = pacer;
    out = new BlockRunBuilder(heap, pacer);
  }

  @Override
  public CellSink table(Table table) {
    out.table(table);
    tables.add(table);
    return this;
  }

  @Override
  public void add(long row, long column, byte[] value, int offset, int length) {
    out.add(row, column, value, offset, length);
    if (!isInFile && heap.bytes() > mostBytes) {
      spill();
    }
  }

  private void spill() {
    Run held = out.finish();
    out = new BlockRunBuilder(file.get(), pacer);
    isInFile = true;
    Runs.merge(tables, List.of(held), false, out, Pacer.NONE);
    heap.discard();
  }

  @Override
  public Run finish() {
    return out.finish();
  }

  @Override
  public void close() {
    out.close();
  }
}
