package feedshift.views.feeds;

import feedshift.engine.CellSink;
import feedshift.engine.Table;
import java.lang.ref.WeakReference;
import java.util.List;

/** Adds up the runs of a feed, for the engine. */
final class FeedMerger implements Table.RowMerger {
  private record Tools(RowSum sum, RowWriter writer) {}

  /** Weak, since tools point at their last row, and would keep its whole store in the heap. */
  private static final ThreadLocal<WeakReference<Tools>> TOOLS =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  @Override
  public void merge(long row, List<Table.RowPart> parts, boolean isWhole, CellSink out) {
    Tools tools = TOOLS.get().get();
    if (tools == null) {
      tools = new Tools(new RowSum(), new RowWriter());
      TOOLS.set(new WeakReference<>(tools));
    }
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
