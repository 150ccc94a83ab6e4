package feedshift.views.comments;

import feedshift.core.api.StoreApi;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables that list and count each post's comments, in the shard of the post's body.
 *
 * <p>A row's key is one number, and a post has two. So the posts of different authors may share a
 * row. A count therefore names the post's author, and an entry has a tag of that author.
 */
public final class CommentTables {
  /** A feed of each post's undeleted comments. */
  public static final Table LISTS = new Table(11, "comments", true, FeedTables.HOME.merger());

  /** At (row, the post's author), their number as a signed varint. */
  public static final Table COUNTS =
      new Table(12, "comment_counts", false, (Table.CellMerger) CommentTables::addCounts);

  public static final List<Table> ALL = List.of(LISTS, COUNTS);

  private static final int TAG_MASK = (1 << 24) - 1;

  private CommentTables() {}

  /** The posts of one author never share a row. */
  public static long rowOf(long postAuthor, long post) {
    return (Bytes.mix(postAuthor) + post) & Long.MAX_VALUE;
  }

  static int tagOf(long postAuthor) {
    return (int) Bytes.mix(postAuthor, LISTS.id()) & TAG_MASK;
  }

  /** The number in a cell of {@link #COUNTS}. The reader is not moved. */
  public static long countIn(@Nullable ByteReader cell) {
    return cell == null
        ? 0
        : new ByteReader(cell.array(), cell.position(), cell.remaining()).getSignedVarLong();
  }

  /** A stretch of a post's comments as {@link FeedEntries}, past any entries with another tag. */
  public static long[] read(
      Snapshot snapshot,
      long postAuthor,
      long post,
      StoreApi.Stretch stretch,
      ReadBudget budget,
      KnownStretches known) {
    int limit = stretch.limit();
    int wanted = limit * FeedEntries.WIDTH;
    int tag = tagOf(postAuthor);
    LongArrayList found = new LongArrayList();
    FeedKey after = stretch.after();
    for (int read = limit; read == limit && found.size() < wanted; ) {
      FeedReader reader =
          new FeedReader(
              new StoreApi.Stretch(after, null, limit, stretch.deleted()), budget, known);
      reader.addList(snapshot, LISTS, rowOf(postAuthor, post));
      long[] entries = reader.entries();
      read = FeedEntries.count(entries);
      for (int i = 0; i < read && found.size() < wanted; i++) {
        after = FeedEntries.key(entries, i);
        if (FeedEntries.tag(entries, i) == tag) {
          found.addElements(found.size(), entries, i * FeedEntries.WIDTH, FeedEntries.WIDTH);
        }
      }
    }
    return found.toLongArray();
  }

  private static void addCounts(ByteReader older, ByteReader newer, ByteWriter out) {
    out.putSignedVarLong(older.getSignedVarLong() + newer.getSignedVarLong());
  }
}
