package feedshift.views.feeds;

import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.views.changes.Slice;

/**
 * How many hides were ever saved. A refresh compares it between its pages, to tell whether an entry
 * that has gone may come back. It is the same in every shard that holds feeds, so that the feed's
 * row can bring it along.
 */
public final class TakedownCount {
  /** A {@link SignedSum} at (0, 0). */
  public static final Table TABLE =
      new Table(18, "takedown_count", false, (Table.CellMerger) SignedSum::merge);

  private long added;

  public static long read(Snapshot snapshot) {
    return SignedSum.in(snapshot.get(TABLE, 0, 0));
  }

  public void add(Slice slice) {
    added += slice.hides();
  }

  public void write(RunBuilder run, ChangedFeeds changed) {
    if (added > 0) {
      SignedSum.write(0, 0, added, run.table(TABLE));
      changed.hasTakedowns = true;
    }
  }
}
