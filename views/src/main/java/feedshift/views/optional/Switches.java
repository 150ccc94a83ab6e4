package feedshift.views.optional;

import feedshift.core.api.StoreApi;
import feedshift.core.api.ViewApi;
import feedshift.core.event.EventView;
import feedshift.core.event.FollowState;
import feedshift.core.feed.BlockedRun;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.digest.SharedCells;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.sort.Workspace;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each of many subjects, the users who have a switch on, such as a like or a follow. Of a
 * user's events on one subject, {@link FollowState} picks the one that decides. An event costs the
 * same however many users its subject has.
 *
 * <p>A subject is two ids, an <em>owner</em> and one of its own, and a row's key is only one. So
 * subjects of different owners may share a row, and whatever is in a row names its owner.
 */
public final class Switches implements Part {
  private final List<Table> tables;

  Switches(int firstId, String name) {
    tables =
        List.of(
            new Table(
                firstId,
                name + "_states",
                false,
                new SharedCells(Switches::mergeStates, Switches::skipState)),
            FeedTables.feeds(firstId + 1, name),
            new Table(firstId + 2, name + "_counts", false, (Table.CellMerger) SumCell::merge));
  }

  /** At (row, user), each owner in rising order with the {@link FollowState} of its subject. */
  public Table states() {
    return tables.get(0);
  }

  /**
   * A feed, with an entry for each switch that is on. Its id is the user, and its author the owner.
   */
  public Table lists() {
    return tables.get(1);
  }

  /** At (row, owner), a {@link SumCell} of how many switches are on. */
  public Table counts() {
    return tables.get(2);
  }

  /** The cell with a user's switch, which {@link #stateIn} reads. */
  public CellKey stateOf(long owner, long subject, long user) {
    return new CellKey(states().id(), OwnerHash.PUBLIC.rowOf(owner, subject), user, owner);
  }

  public CellKey countOf(long owner, long subject) {
    return new CellKey(counts().id(), OwnerHash.PUBLIC.rowOf(owner, subject), owner, owner);
  }

  public ViewApi.ListStretch stretchOf(
      int shard,
      long owner,
      long subject,
      ViewApi.@Nullable Item after,
      int limit,
      List<BlockedRun> blocked) {
    return new ViewApi.ListStretch(
        shard, lists().id(), OwnerHash.PUBLIC.rowOf(owner, subject), owner, after, limit, blocked);
  }

  @Override
  public List<Table> tables() {
    return tables;
  }

  @Override
  public Advance newAdvance(Workspace space) {
    return new SwitchAdvance(this, space);
  }

  /** Writes the change by which an event sets a user's switch, to the shard of {@code placer}. */
  void flip(
      long placer,
      long owner,
      long subject,
      long user,
      boolean isOn,
      EventView event,
      ViewChanges changes) {
    ByteWriter out = changes.to(this, placer);
    out.putLong(changes.owners().rowOf(owner, subject)).putLong(user).putVarLong(owner);
    FollowState.write(FollowState.stamp(event.time(), isOn), event.id(), out);
  }

  /** One owner's deciding event in a cell of {@link #states}. The reader is not moved. */
  public static StoreApi.Follows stateIn(@Nullable ByteReader cell, long owner) {
    return new StateWalk(cell).stateOf(owner);
  }

  /** Finds owners' states in one pass over a cell of {@link #states}. */
  static final class StateWalk {
    private final ByteReader in = new ByteReader();
    private long next = -1;

    StateWalk(@Nullable ByteReader cell) {
      if (cell != null) {
        next = nextOwner(in.wrap(cell.array(), cell.position(), cell.remaining()));
      }
    }

    /** Each call names a higher owner than the one before. */
    StoreApi.Follows stateOf(long owner) {
      while (Long.compareUnsigned(next, owner) <= 0) {
        long found = next;
        long stamp = in.getVarLong();
        long id = in.getLong();
        next = nextOwner(in);
        if (found == owner) {
          return new StoreApi.Follows(stamp, id);
        }
      }
      return new StoreApi.Follows(FollowState.NEVER, 0);
    }
  }

  private static void skipState(ByteReader cell) {
    cell.getVarLong();
    cell.getVarLong();
    cell.getLong();
  }

  /** Reads a stretch of a list, past the entries of any other owner in its row. */
  public static List<ViewApi.Item> read(
      Snapshot snapshot,
      Table table,
      OwnerHash owners,
      ViewApi.ListStretch list,
      ReadBudget budget,
      KnownStretches known) {
    ViewApi.Item start = list.after();
    FeedKey after = start == null ? null : new FeedKey(start.time(), start.user(), list.owner());
    FeedReader reader =
        new FeedReader(new StoreApi.Stretch(after, list.limit(), list.blocked()), budget, known);
    reader.addList(snapshot, table, owners.moved(list.row(), list.owner()), list.owner());
    return IntStream.range(0, FeedEntries.count(reader.entries()))
        .mapToObj(i -> FeedEntries.key(reader.entries(), i))
        .map(key -> new ViewApi.Item(key.time(), key.id()))
        .toList();
  }

  private static void mergeStates(ByteReader older, ByteReader newer, ByteWriter out) {
    long olderOwner = nextOwner(older);
    long newerOwner = nextOwner(newer);
    while (olderOwner >= 0 || newerOwner >= 0) {
      int order = Long.compareUnsigned(olderOwner, newerOwner);
      out.putVarLong(order <= 0 ? olderOwner : newerOwner);
      if (order == 0) {
        FollowState.merge(older, newer, out);
      } else {
        ByteReader first = order < 0 ? older : newer;
        FollowState.write(first.getVarLong(), first.getLong(), out);
      }
      olderOwner = order <= 0 ? nextOwner(older) : olderOwner;
      newerOwner = order >= 0 ? nextOwner(newer) : newerOwner;
    }
  }

  /** At the cell's end, a number above all ids when it is read without a sign. */
  private static long nextOwner(ByteReader cell) {
    return cell.hasRemaining() ? cell.getVarLong() : -1;
  }
}
