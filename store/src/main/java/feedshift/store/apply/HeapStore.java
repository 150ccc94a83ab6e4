package feedshift.store.apply;

import feedshift.engine.MemoryRun;
import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Runs;
import feedshift.engine.RunsSnapshot;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.engine.Table;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row engine's runs with no disk behind them, for a {@link StoreWarmup}. It keeps only its
 * newest version, and belongs to one thread.
 */
final class HeapStore implements Store {
  private final List<Table> tables;
  private final List<Run> runs = new ArrayList<>();
  private byte[] position = {};
  private long version;

  HeapStore(List<Table> tables) {
    this.tables = tables;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public byte[] position() {
    return position.clone();
  }

  @Override
  public RunBuilder newRun(long expectedBytes, Pacer pacer) {
    return MemoryRun.builder(pacer);
  }

  @Override
  public void append(Run run, byte[] position) {
    runs.add(run);
    this.position = position.clone();
    version++;
    Runs.Span span = Runs.chooseMerge(runs, Runs.MEMORY_RUNS);
    if (span != null) {
      List<Run> merged = runs.subList(span.from(), span.to());
      try (RunBuilder sum = MemoryRun.builder()) {
        Runs.merge(tables, merged, span.from() == 0, sum, Pacer.NONE);
        merged.clear();
        merged.add(sum.finish());
      }
    }
  }

  @Override
  public @Nullable Snapshot read(long version) {
    return version == this.version ? new RunsSnapshot(List.copyOf(runs)) : null;
  }

  @Override
  public @Nullable Snapshot pin(long version) {
    return read(version);
  }

  @Override
  public void forgetBefore(long version) {}

  @Override
  public long bytes() {
    return runs.stream().mapToLong(Run::bytes).sum();
  }

  @Override
  public void close() {
    runs.clear();
  }
}
