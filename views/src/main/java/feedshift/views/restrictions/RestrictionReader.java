package feedshift.views.restrictions;

import feedshift.core.api.RestrictionsApi;
import feedshift.core.api.StoreApi;
import feedshift.core.api.ViewApi.Item;
import feedshift.core.event.Restrictions;
import feedshift.core.event.Restrictions.Kind;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.engine.Lookups;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import feedshift.views.feeds.EndedBlocks;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the {@link RestrictionTables}, with the viewer's own events laid over them. */
public final class RestrictionReader {
  /** What a list's entries have in the place of an author. */
  public static final long NO_AUTHOR = 0;

  /** So many cells of one reader cost about as much as one row of a feed. */
  private static final int CELLS_PER_ROW = 8;

  private final Snapshot snapshot;
  private final RestrictionsApi.Query query;

  /** The pairs that the viewer's own events concern, by the other user. */
  private final Map<Long, Restrictions> own = new TreeMap<>();

  private RestrictionReader(Snapshot snapshot, RestrictionsApi.Query query) {
    this.snapshot = snapshot;
    this.query = query;
    for (StoreApi.OwnFollow event : query.own()) {
      own.computeIfAbsent(event.followee(), this::stored).offer(event.stamp(), event.id());
    }
  }

  /** What {@link StoreApi.FeedRow#mayBeRestricted} says, from the shard of the query's feed. */
  public static boolean mayBeRestricted(Snapshot snapshot, StoreApi.FeedQuery query) {
    if (query.viewer() == StoreApi.FeedQuery.NO_VIEWER) {
      return false;
    }
    return query.kind() == FeedKind.HOME
        ? snapshot.get(RestrictionTables.COUNTS, query.viewer(), 0) != null
        : BlockFilter.mayHold(snapshot, query.viewer());
  }

  public static RestrictionsApi.Found read(
      Snapshot snapshot,
      RestrictionsApi.Query query,
      ReadBudget budget,
      KnownStretches known,
      EndedBlocks ended) {
    ByteReader counts = snapshot.get(RestrictionTables.COUNTS, query.viewer(), 0);
    long mutes = (counts == null ? 0 : counts.getVarLong()) + countOwn(query, Kind.MUTE);
    long blocks = (counts == null ? 0 : counts.getVarLong()) + countOwn(query, Kind.BLOCK);
    if (mutes + blocks == 0) {
      return RestrictionsApi.Found.NOTHING;
    }
    RestrictionReader reader = new RestrictionReader(snapshot, query);
    return new RestrictionsApi.Found(
        mutes,
        blocks,
        blocks == 0 ? new long[0] : reader.blocked(budget),
        query.list() == null ? List.of() : reader.items(query.list(), budget, known),
        ended.steadyFrom(query.viewer()));
  }

  private static long countOwn(RestrictionsApi.Query query, Kind kind) {
    return query.own().stream()
        .mapToLong(StoreApi.OwnFollow::stamp)
        .filter(stamp -> Restrictions.turnsOn(stamp) && Restrictions.kindOf(stamp) == kind)
        .count();
  }

  private Restrictions stored(long other) {
    return new Restrictions().read(snapshot.get(RestrictionTables.PAIRS, query.viewer(), other));
  }

  private long[] blocked(ReadBudget budget) {
    long[] others = query.others();
    budget.spendOnRows(others.length / CELLS_PER_ROW);
    Lookups pairs = new Lookups(others.length);
    for (long other : others) {
      pairs.add(snapshot, RestrictionTables.PAIRS, query.viewer(), other);
    }
    pairs.prepare();
    return IntStream.range(0, others.length)
        .filter(i -> own.getOrDefault(others[i], new Restrictions().read(pairs.get(i))).isBlocked())
        .mapToLong(i -> others[i])
        .toArray();
  }

  /** Each of the viewer's own events may add, move or remove an item. */
  private List<Item> items(
      RestrictionsApi.ListStretch list, ReadBudget budget, KnownStretches known) {
    Item after = list.after();
    FeedKey start = after == null ? null : new FeedKey(after.time(), after.user(), NO_AUTHOR);
    FeedReader row =
        new FeedReader(
            new StoreApi.Stretch(start, list.limit() + own.size(), list.blocked()), budget, known);
    row.addList(snapshot, RestrictionTables.listsOf(list.kind()), query.viewer(), NO_AUTHOR);
    Stream<Item> ofCut =
        IntStream.range(0, FeedEntries.count(row.entries()))
            .mapToObj(i -> FeedEntries.key(row.entries(), i))
            .map(key -> new Item(key.time(), key.id()))
            .filter(item -> !own.containsKey(item.user()));
    Stream<Item> ofOwn =
        own.entrySet().stream()
            .map(pair -> new Item(pair.getValue().onSince(list.kind()), pair.getKey()))
            .filter(item -> item.time() > 0 && (after == null || item.compareTo(after) > 0));
    return Stream.concat(ofCut, ofOwn).sorted().limit(list.limit()).toList();
  }
}
