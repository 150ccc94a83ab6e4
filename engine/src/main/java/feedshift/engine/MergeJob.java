package feedshift.engine;

import feedshift.runtime.Pacer;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** One merge of neighbouring runs, which no other job may take meanwhile. */
final class MergeJob {
  /** What the merge is for, which decides its threads and its output. */
  enum Kind {
    MEMORY,
    FLUSH,
    /** A flush that cannot wait for the background threads. */
    URGENT_FLUSH,
    COMPACTION
  }

  final Kind kind;
  final List<Run> inputs;
  private final boolean isWhole;
  private volatile boolean cancelled;

  /** The inputs are whole if the store has no older run. */
  MergeJob(Kind kind, List<Run> inputs, boolean isWhole) {
    this.isWhole = isWhole;
    this.kind = kind;
    this.inputs = List.copyOf(inputs);
  }

  boolean isBackground() {
    return kind == Kind.FLUSH || kind == Kind.COMPACTION;
  }

  void cancel() {
    cancelled = true;
  }

  void retainInputs() {
    FileRun.among(inputs).forEach(FileRun::retain);
  }

  void releaseInputs() {
    FileRun.among(inputs).forEach(FileRun::release);
  }

  Run merge(List<Table> tables, StoreFolder folder, Supplier<Pacer> pacers) {
    checkWanted();
    Pacer pace = isBackground() ? pacers.get() : Pacer.NONE;
    Pacer pacer =
        () -> {
          checkWanted();
          pace.step();
        };
    try (RunBuilder out =
        kind == Kind.MEMORY
            ? MemoryRun.builder()
            : new BlockRunBuilder(
                new FileOutput(folder, /* isFirst= */ false, pacer), Pacer.NONE)) {
      Runs.merge(tables, inputs, isWhole, out, pacer);
      return out.finish();
    }
  }

  private void checkWanted() {
    if (cancelled) {
      throw new CancellationException("the merge is no longer wanted");
    }
  }
}
