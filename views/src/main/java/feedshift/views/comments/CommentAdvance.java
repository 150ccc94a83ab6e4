package feedshift.views.comments;

import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.CommentChange;
import feedshift.views.changes.Slice;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowWriter;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.jspecify.annotations.Nullable;

/** Turns a shard's {@link CommentChange}s into its part of the {@link CommentTables}. */
public final class CommentAdvance implements AutoCloseable {
  private static final int POST_AUTHOR = 4;

  private final Workspace space;

  /**
   * A row; a comment's time, id and author, each counted down so that they sort rising; and the
   * post's author, inverted for a removal. It is null in the many steps that have no comment.
   */
  private @Nullable RecordSorter changes;

  public CommentAdvance(Workspace space) {
    this.space = space;
  }

  public void add(Slice slice) {
    for (ByteReader in = slice.read(Slice.Section.COMMENTS); in.hasRemaining(); ) {
      CommentChange change = CommentChange.read(in);
      if (changes == null) {
        changes = new RecordSorter(POST_AUTHOR + 1, POST_AUTHOR, space);
      }
      changes
          .add(
              CommentTables.rowOf(change.postAuthor(), change.post()),
              FeedKey.END_OF_TIME - change.time())
          .set(2, Long.MAX_VALUE - change.id())
          .set(3, Long.MAX_VALUE - change.author())
          .set(POST_AUTHOR, change.isRemoval() ? ~change.postAuthor() : change.postAuthor());
    }
  }

  /** Writes all that has been collected, once. */
  public void write(RunBuilder run) {
    if (changes == null) {
      return;
    }
    try (RecordSorter counts = new RecordSorter(3, 2, space.part(2))) {
      CellSink lists = run.table(CommentTables.LISTS);
      RowWriter writer = new RowWriter();
      Markers none = new Markers();
      for (RecordCursor sorted = changes.sorted(); sorted.hasRecord(); writer.finish()) {
        writeRow(sorted, writer.start(sorted.get(0), none, lists), counts);
      }
      CellSink cells = run.table(CommentTables.COUNTS);
      ByteWriter cell = new ByteWriter();
      for (RecordCursor sums = counts.sorted(); sums.hasRecord(); sums.advance()) {
        cell.clear().putSignedVarLong(sums.get(2));
        cells.add(sums.get(0), sums.get(1), cell.array(), 0, cell.size());
      }
    }
  }

  /** An entry and its removal cancel each other, so a row holds each place at most once. */
  private static void writeRow(RecordCursor sorted, RowWriter out, RecordSorter counts) {
    long row = sorted.get(0);
    Long2LongAVLTreeMap byPostAuthor = new Long2LongAVLTreeMap();
    while (sorted.isAt(row)) {
      FeedKey place = placeOf(sorted);
      long balance = 0;
      int tag = 0;
      for (; sorted.isAt(row) && placeOf(sorted).equals(place); sorted.advance()) {
        long signed = sorted.get(POST_AUTHOR);
        int sign = signed < 0 ? -1 : 1;
        long postAuthor = signed < 0 ? ~signed : signed;
        balance += sign;
        tag = CommentTables.tagOf(postAuthor);
        byPostAuthor.addTo(postAuthor, sign);
      }
      if (balance != 0) {
        out.add(place.time(), place.id(), place.author(), tag, balance < 0);
      }
    }
    for (Long2LongMap.Entry count : byPostAuthor.long2LongEntrySet()) {
      if (count.getLongValue() != 0) {
        counts.add(row, count.getLongKey()).set(2, count.getLongValue());
      }
    }
  }

  private static FeedKey placeOf(RecordCursor change) {
    return new FeedKey(
        FeedKey.END_OF_TIME - change.get(1),
        Long.MAX_VALUE - change.get(2),
        Long.MAX_VALUE - change.get(3));
  }

  @Override
  public void close() {
    if (changes != null) {
      changes.close();
    }
  }
}
