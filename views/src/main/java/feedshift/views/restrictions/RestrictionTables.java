package feedshift.views.restrictions;

import feedshift.core.event.Restrictions;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.feeds.FeedTables;
import java.util.List;

/** The tables of mutes and blocks, in each shard that holds feeds. */
public final class RestrictionTables {
  /** The {@link Restrictions} at (reader, other), for the readers in this shard. */
  static final Table PAIRS =
      new Table(11, "restrictions", false, (Table.CellMerger) Restrictions::merge);

  /** In the form of a feed, with an entry for each muted user, who is its id. */
  static final Table MUTE_LISTS = FeedTables.feeds(12, "mute_lists");

  static final Table BLOCK_LISTS = FeedTables.feeds(13, "block_lists");

  /** At (reader, 0), the varints of {@code RestrictionsApi.Found}'s two counts. */
  static final Table COUNTS =
      new Table(14, "restriction_counts", false, (Table.CellMerger) RestrictionTables::addCounts);

  /** The {@link BlockFilter}, which is the same in every shard that holds feeds. */
  public static final Table FILTER =
      new Table(15, "block_filter", false, (Table.CellMerger) BlockFilter::merge);

  public static final List<Table> ALL = List.of(PAIRS, MUTE_LISTS, BLOCK_LISTS, COUNTS, FILTER);

  private RestrictionTables() {}

  static Table listsOf(Restrictions.Kind kind) {
    return kind == Restrictions.Kind.MUTE ? MUTE_LISTS : BLOCK_LISTS;
  }

  private static void addCounts(ByteReader older, ByteReader newer, ByteWriter out) {
    while (older.hasRemaining()) {
      out.putVarLong(older.getVarLong() + newer.getVarLong());
    }
  }
}
