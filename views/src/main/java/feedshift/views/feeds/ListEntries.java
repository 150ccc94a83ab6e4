package feedshift.views.feeds;

import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;

/**
 * Sorts the users that a step adds to lists and removes from them, and writes them as feeds' rows.
 */
public final class ListEntries implements AutoCloseable {
  private static final int IS_REMOVAL = 4;

  /** A row; a time, a user and an owner, counted down so that they sort rising; and a flag. */
  private final RecordSorter entries;

  public ListEntries(Workspace space) {
    entries = new RecordSorter(IS_REMOVAL + 1, IS_REMOVAL, space);
  }

  public void add(long row, long time, long user, long owner, boolean isRemoval) {
    entries
        .add(row, FeedKey.END_OF_TIME - time)
        .set(2, Long.MAX_VALUE - user)
        .set(3, Long.MAX_VALUE - owner)
        .set(IS_REMOVAL, isRemoval ? 1 : 0);
  }

  public void write(CellSink out) {
    RowWriter writer = new RowWriter();
    Markers none = new Markers();
    for (RecordCursor sorted = entries.sorted(); sorted.hasRecord(); writer.finish()) {
      long row = sorted.get(0);
      for (writer.start(row, none, out); sorted.isAt(row); sorted.advance()) {
        writer.add(
            FeedKey.END_OF_TIME - sorted.get(1),
            Long.MAX_VALUE - sorted.get(2),
            Long.MAX_VALUE - sorted.get(3),
            0,
            sorted.get(IS_REMOVAL) != 0);
      }
    }
  }

  @Override
  public void close() {
    entries.close();
  }
}
