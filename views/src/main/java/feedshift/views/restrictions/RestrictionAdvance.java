package feedshift.views.restrictions;

import feedshift.core.event.Restrictions;
import feedshift.core.event.Restrictions.Kind;
import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.changes.RestrictionChange;
import feedshift.views.changes.Slice;
import feedshift.views.feeds.ChangedFeeds;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.PostTable;
import feedshift.views.feeds.RowWriter;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import java.util.List;
import java.util.concurrent.CancellationException;

/** Turns a range's mutes and blocks into one shard's part of the {@link RestrictionTables}. */
public final class RestrictionAdvance implements AutoCloseable {
  private static final int STAMP = 2;
  private static final int ID = 3;
  private static final int COUNTS = 4;
  private static final int USER = 2;
  private static final int IS_REMOVAL = 3;
  private static final List<Kind> LISTED = List.of(Kind.MUTE, Kind.BLOCK);

  private final Pacer pacer;

  /** A reader, another user, and an event's stamp and id and whether it counts. */
  private final RecordSorter changes;

  private final RecordSorter marks;

  /** For each listed kind: a reader; a time and a user, counted down to sort rising; and a flag. */
  private final List<RecordSorter> entries;

  /** A reader, and their new mutes and blocks. */
  private final RecordSorter counts;

  private final ByteWriter cell = new ByteWriter();

  public RestrictionAdvance(Workspace space) {
    pacer = space.pacer();
    changes = new RecordSorter(COUNTS + 1, 2, space.part(2));
    marks = new RecordSorter(2, 1, space.part(8));
    entries =
        LISTED.stream()
            .map(_ -> new RecordSorter(IS_REMOVAL + 1, IS_REMOVAL, space.part(8)))
            .toList();
    counts = new RecordSorter(3, 1, space.part(8));
  }

  public void add(Slice slice) {
    RestrictionChange.forEachMark(slice, mark -> marks.add(mark, 0));
    for (RestrictionChange change = new RestrictionChange(slice); change.next(); ) {
      changes.add(change.reader, change.other).set(STAMP, change.stamp).set(ID, change.id);
      changes.set(COUNTS, change.counts ? 1 : 0);
    }
  }

  /** Writes the tables to the run, for a store that stands at the range's start. */
  public void write(Store store, RunBuilder run, PostTable headers, ChangedFeeds changed) {
    RecordCursor sorted = changes.sorted();
    if (sorted.hasRecord()) {
      try (Snapshot before = store.pin(store.version())) {
        if (before == null) {
          throw new CancellationException("the store is closed");
        }
        for (CellSink out = run.table(RestrictionTables.PAIRS); sorted.hasRecord(); ) {
          applyToReader(sorted, before, out, changed);
        }
      }
      for (Kind kind : LISTED) {
        writeLists(entriesOf(kind).sorted(), run.table(RestrictionTables.listsOf(kind)));
      }
      writeCounts(run.table(RestrictionTables.COUNTS), changed);
    }
    RecordCursor sortedMarks = marks.sorted();
    if (sortedMarks.hasRecord() || headers.markCount() > 0) {
      BlockFilter.write(
          sortedMarks, headers.marks(), run.table(RestrictionTables.FILTER), changed::addBlockMark);
    }
  }

  private void applyToReader(
      RecordCursor sorted, Snapshot before, CellSink out, ChangedFeeds changed) {
    long reader = sorted.get(0);
    long mutes = 0;
    long blocks = 0;
    boolean mayEndABlock = false;
    for (; sorted.isAt(reader); pacer.step()) {
      long other = sorted.get(1);
      Restrictions pair =
          new Restrictions().read(before.get(RestrictionTables.PAIRS, reader, other));
      long mutedSince = pair.onSince(Kind.MUTE);
      long blockedSince = pair.onSince(Kind.BLOCK);
      for (; sorted.isAt(reader) && sorted.get(1) == other; sorted.advance()) {
        long stamp = sorted.get(STAMP);
        pair.offer(stamp, sorted.get(ID));
        long count = Restrictions.turnsOn(stamp) ? sorted.get(COUNTS) : 0;
        if (Restrictions.kindOf(stamp) == Kind.MUTE) {
          mutes += count;
        } else {
          blocks += count;
          mayEndABlock |= !Restrictions.turnsOn(stamp);
        }
      }
      pair.write(cell.clear());
      out.add(reader, other, cell.array(), 0, cell.size());
      relist(Kind.MUTE, reader, other, mutedSince, pair);
      relist(Kind.BLOCK, reader, other, blockedSince, pair);
    }
    if (mayEndABlock) {
      changed.addUnblockedReader(reader);
    }
    if (mutes + blocks > 0) {
      counts.add(reader, mutes).set(2, blocks);
    }
  }

  private void relist(Kind kind, long reader, long other, long formerTime, Restrictions pair) {
    if (pair.onSince(kind) != formerTime) {
      list(kind, reader, other, formerTime, true);
      list(kind, reader, other, pair.onSince(kind), false);
    }
  }

  private void list(Kind kind, long reader, long other, long time, boolean isRemoval) {
    if (time > 0) {
      entriesOf(kind)
          .add(reader, FeedKey.END_OF_TIME - time)
          .set(USER, Long.MAX_VALUE - other)
          .set(IS_REMOVAL, isRemoval ? 1 : 0);
    }
  }

  private RecordSorter entriesOf(Kind kind) {
    return entries.get(kind.ordinal());
  }

  private static void writeLists(RecordCursor sorted, CellSink out) {
    RowWriter writer = new RowWriter();
    for (Markers none = new Markers(); sorted.hasRecord(); writer.finish()) {
      long reader = sorted.get(0);
      for (writer.start(reader, none, out); sorted.isAt(reader); sorted.advance()) {
        writer.add(
            FeedKey.END_OF_TIME - sorted.get(1),
            Long.MAX_VALUE - sorted.get(USER),
            RestrictionReader.NO_AUTHOR,
            0,
            sorted.get(IS_REMOVAL) != 0);
      }
    }
  }

  private void writeCounts(CellSink out, ChangedFeeds changed) {
    for (RecordCursor sorted = counts.sorted(); sorted.hasRecord(); sorted.advance()) {
      cell.clear().putVarLong(sorted.get(1)).putVarLong(sorted.get(2));
      out.add(sorted.get(0), 0, cell.array(), 0, cell.size());
      changed.addRestrictedReader(sorted.get(0));
    }
  }

  @Override
  public void close() {
    changes.close();
    marks.close();
    entries.forEach(RecordSorter::close);
    counts.close();
  }
}
