package feedshift.views.feeds;

import feedshift.engine.CellSink;
import feedshift.engine.Table;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds up the runs of a feed, for the engine. */
final class FeedMerger implements Table.RowMerger {
  private static final class Tools {
    final RowSum sum = new RowSum();
    final RowWriter writer = new RowWriter();
    boolean isBusy;

    /** For the merges that a part makes while these are busy. */
    @Nullable Tools inner;
  }

  /** Weak, since tools point at their last row, and would keep its whole store in the heap. */
  private static final ThreadLocal<WeakReference<Tools>> TOOLS =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  @Override
  public void merge(long row, List<Table.RowPart> parts, boolean isWhole, CellSink out) {
    Tools tools = idleTools();
    tools.isBusy = true;
    try {
      merge(tools, row, parts, isWhole, out);
    } finally {
      tools.isBusy = false;
    }
  }

  private static Tools idleTools() {
    Tools tools = TOOLS.get().get();
    if (tools == null) {
      tools = new Tools();
      TOOLS.set(new WeakReference<>(tools));
    }
    while (tools.isBusy) {
      tools.inner = tools.inner == null ? new Tools() : tools.inner;
      tools = tools.inner;
    }
    return tools;
  }

  private static void merge(
      Tools tools, long row, List<Table.RowPart> parts, boolean isWhole, CellSink out) {
    tools.sum.start(parts);
    Markers all = tools.sum.markers();
    Markers kept = isWhole && !all.isEmpty() ? all.withoutResets() : all;
    tools.sum.drainTo(tools.writer.start(row, kept, out));
    tools.writer.finish();
    if (out instanceof WithheldEntries.Counter counter) {
      counter.addReplaced(tools.sum.replaced());
    }
  }
}
