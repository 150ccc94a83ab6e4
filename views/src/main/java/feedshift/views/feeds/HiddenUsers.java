package feedshift.views.feeds;

import feedshift.core.api.StoreApi;
import feedshift.core.api.ViewApi;
import feedshift.core.event.FollowState;
import feedshift.core.event.Hides;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.FollowChange;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reader's shard keeps of mutes and blocks besides the pairs' {@link Hides}: the reader's
 * two lists, and a count for refreshes. One of these collects a step's changes to them.
 */
public final class HiddenUsers implements AutoCloseable {
  /** Lists as {@link UserLists} has them. The owner is the number of the {@link Hides.Kind}. */
  private static final Table LISTS = new Table(13, "hidden_users", true, FeedTables.HOME.merger());

  /**
   * At (reader, 0), a varint: the events that have muted or blocked on behalf of the reader's feed.
   */
  private static final Table COUNTS =
      new Table(
          14,
          "hide_counts",
          false,
          (Table.CellMerger)
              (older, newer, out) -> out.putVarLong(older.getVarLong() + newer.getVarLong()));

  public static final List<Table> TABLES = List.of(LISTS, COUNTS);

  private static final List<Hides.Kind> LISTED = List.of(Hides.Kind.MUTE, Hides.Kind.BLOCK);

  private final Workspace space;

  /** Null until it is needed, since most steps have no mute or block. */
  private @Nullable ListEntries entries;

  /** A reader for each event that counts. It is null in the same way. */
  private @Nullable RecordSorter counted;

  HiddenUsers(Workspace space) {
    this.space = space;
  }

  /** It rises whenever a mute or a block may have taken posts out of the reader's home feed. */
  public static long hidesOf(Snapshot snapshot, long reader) {
    ByteReader cell = snapshot.get(COUNTS, reader, 0);
    return cell == null ? 0 : cell.getVarLong();
  }

  public static List<ViewApi.Item> read(
      Snapshot snapshot, StoreApi.HiddenQuery query, ReadBudget budget, KnownStretches known) {
    int owner = query.kind().ordinal();
    var stretch =
        new ViewApi.ListStretch(
            0,
            LISTS.id(),
            UserLists.rowOf(owner, query.user()),
            owner,
            query.after(),
            query.limit());
    return UserLists.read(snapshot, LISTS, stretch, budget, known);
  }

  void count(FollowChange change) {
    if (Hides.owns(change.stamp) && change.counts && !FollowState.follows(change.stamp)) {
      counted = counted == null ? new RecordSorter(2, 1, space.part(4)) : counted;
      counted.add(change.follower, 0);
    }
  }

  /** Takes a pair's switches at both ends of the step. */
  void update(long reader, long author, @Nullable Hides before, Hides after) {
    for (Hides.Kind kind : LISTED) {
      long former = before == null ? 0 : before.onSince(kind);
      if (former != after.onSince(kind)) {
        list(reader, kind, author, former, true);
        list(reader, kind, author, after.onSince(kind), false);
      }
    }
  }

  private void list(long reader, Hides.Kind kind, long author, long time, boolean isRemoval) {
    if (time > 0) {
      entries = entries == null ? new ListEntries(space) : entries;
      entries.add(UserLists.rowOf(kind.ordinal(), reader), time, author, kind.ordinal(), isRemoval);
    }
  }

  void write(RunBuilder run, ChangedRows changed) {
    if (entries != null) {
      entries.write(run.table(LISTS));
    }
    if (counted == null) {
      return;
    }
    CellSink out = run.table(COUNTS);
    ByteWriter cell = new ByteWriter();
    for (RecordCursor sorted = counted.sorted(); sorted.hasRecord(); ) {
      long reader = sorted.get(0);
      long count = 0;
      for (; sorted.isAt(reader); sorted.advance()) {
        count++;
      }
      cell.clear().putVarLong(count);
      out.add(reader, 0, cell.array(), 0, cell.size());
      changed.add(reader);
    }
  }

  @Override
  public void close() {
    if (entries != null) {
      entries.close();
    }
    if (counted != null) {
      counted.close();
    }
  }
}
