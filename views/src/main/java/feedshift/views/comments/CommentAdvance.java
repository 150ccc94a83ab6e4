package feedshift.views.comments;

import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.runtime.Pacer;
import feedshift.views.changes.CommentChange;
import feedshift.views.changes.Slice;
import feedshift.views.directory.PostRow;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowWriter;
import feedshift.views.feeds.SignedSum;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;

/** Turns a shard's {@link CommentChange}s into its part of the {@link CommentTables}. */
public final class CommentAdvance implements AutoCloseable {
  private static final int ID = 2;
  private static final int AUTHOR = 3;
  private static final int SIGN = 4;
  private static final int COUNT = 2;

  private final Pacer pacer;

  /** A row; a comment's time, id and author, counted down so that they sort rising; and 1 or -1. */
  private final RecordSorter entries;

  /** A post's author and id, and 1 or -1. */
  private final RecordSorter counts;

  public CommentAdvance(Workspace space) {
    pacer = space.pacer();
    entries = new RecordSorter(SIGN + 1, SIGN, space.part(2));
    counts = new RecordSorter(COUNT + 1, COUNT, space.part(2));
  }

  public void add(Slice slice) {
    CommentChange.forEach(slice, this::add);
  }

  private void add(CommentChange change) {
    int sign = change.isRemoval() ? -1 : 1;
    entries
        .add(PostRow.of(change.postAuthor(), change.post()), FeedKey.END_OF_TIME - change.time())
        .set(ID, Long.MAX_VALUE - change.id())
        .set(AUTHOR, Long.MAX_VALUE - change.author())
        .set(SIGN, sign);
    counts.add(change.postAuthor(), change.post()).set(COUNT, sign);
  }

  /** Writes all that has been collected, once. */
  public void write(RunBuilder run) {
    RecordCursor sorted = entries.sorted();
    if (sorted.hasRecord()) {
      writeLists(sorted, run.table(CommentTables.LISTS));
      writeCounts(counts.sorted(), run.table(CommentTables.COUNTS));
    }
  }

  /** An entry and its removal cancel each other, so a row gets each place at most once. */
  private void writeLists(RecordCursor sorted, CellSink out) {
    RowWriter writer = new RowWriter();
    for (Markers none = new Markers(); sorted.hasRecord(); writer.finish()) {
      long row = sorted.get(0);
      for (writer.start(row, none, out); sorted.isAt(row); pacer.step()) {
        FeedKey place = placeOf(sorted);
        long balance = 0;
        for (; sorted.isAt(row) && placeOf(sorted).equals(place); sorted.advance()) {
          balance += sorted.get(SIGN);
        }
        if (balance != 0) {
          writer.add(place.time(), place.id(), place.author(), 0, balance < 0);
        }
      }
    }
  }

  private static FeedKey placeOf(RecordCursor entry) {
    return new FeedKey(
        FeedKey.END_OF_TIME - entry.get(1),
        Long.MAX_VALUE - entry.get(ID),
        Long.MAX_VALUE - entry.get(AUTHOR));
  }

  private void writeCounts(RecordCursor sorted, CellSink out) {
    for (; sorted.hasRecord(); pacer.step()) {
      long author = sorted.get(0);
      long post = sorted.get(1);
      long sum = 0;
      for (; sorted.isAt(author) && sorted.get(1) == post; sorted.advance()) {
        sum += sorted.get(COUNT);
      }
      if (sum != 0) {
        SignedSum.write(author, post, sum, out);
      }
    }
  }

  @Override
  public void close() {
    entries.close();
    counts.close();
  }
}
