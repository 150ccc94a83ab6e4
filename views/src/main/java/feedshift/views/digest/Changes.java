package feedshift.views.digest;

import feedshift.engine.CellSink;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.Pacer;
import java.util.List;

/** Where the stored bytes of two versions of one store differ. It may name more than that. */
public interface Changes {
  /** Takes a feed's row as the runs of both versions, oldest first. */
  @FunctionalInterface
  interface FeedSink {
    /** The first {@code shared} runs of both lists are the very same bytes. */
    void add(long row, List<Table.RowPart> before, List<Table.RowPart> after, int shared);
  }

  /** The later version. */
  Snapshot after();

  /** Passes on the cells that may differ, in each version that has them. */
  void scanCells(Table table, CellSink before, CellSink after, Pacer pacer);

  void scanFeeds(Table table, FeedSink out, Pacer pacer);
}
