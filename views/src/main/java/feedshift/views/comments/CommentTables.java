package feedshift.views.comments;

import feedshift.core.api.StoreApi;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.views.directory.PostRow;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.feeds.SignedSum;
import java.util.List;

/** The tables that list and count each post's shown comments, in the shard of the post's body. */
public final class CommentTables {
  /** In the form of a feed, at each post's {@link PostRow}. */
  static final Table LISTS = FeedTables.feeds(16, "comments");

  /** At (author, id), the number as a signed varint. */
  public static final Table COUNTS =
      new Table(17, "comment_counts", false, (Table.CellMerger) SignedSum::merge);

  public static final List<Table> ALL = List.of(LISTS, COUNTS);

  private CommentTables() {}

  /** A stretch of a post's comments, as {@code FeedEntries}. */
  public static long[] list(
      Snapshot snapshot,
      long author,
      long post,
      StoreApi.Stretch stretch,
      ReadBudget budget,
      KnownStretches known) {
    FeedReader reader = new FeedReader(stretch, budget, known);
    reader.addList(snapshot, LISTS, PostRow.of(author, post));
    return reader.entries();
  }
}
