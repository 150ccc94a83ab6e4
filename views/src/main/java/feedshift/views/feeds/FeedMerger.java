package feedshift.views.feeds;

import feedshift.engine.CellSink;
import feedshift.engine.Table;
import java.util.List;

/** Adds up the runs of a feed, for the engine. */
final class FeedMerger implements Table.RowMerger {
  private record Tools(RowSum sum, RowWriter writer) {}

  private static final ThreadLocal<Tools> TOOLS =
      ThreadLocal.withInitial(() -> new Tools(new RowSum(), new RowWriter()));

  @Override
  public void merge(long row, List<Table.RowPart> parts, boolean isWhole, CellSink out) {
    Tools tools = TOOLS.get();
    tools.sum.start(parts);
    Markers all = tools.sum.markers();
    Markers kept = isWhole && !all.isEmpty() ? all.withoutResets() : all;
    tools.sum.drainTo(tools.writer.start(row, kept, out));
  }
}
