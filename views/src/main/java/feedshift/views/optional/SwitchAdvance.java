package feedshift.views.optional;

import feedshift.core.api.StoreApi;
import feedshift.core.event.FollowState;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.feeds.ListEntries;
import feedshift.views.sort.CellBuffer;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Records;
import feedshift.views.sort.Workspace;
import org.jspecify.annotations.Nullable;

/** Turns a range's changes into one shard's part of the tables of some {@link Switches}. */
final class SwitchAdvance implements Part.Advance {
  private static final int OWNER = 2;
  private static final int STAMP = 3;
  private static final int ID = 4;
  private static final int WIDTH = 5;

  /** So many entries are sorted within the processor's cache. */
  private static final int ENTRIES_PER_SORT = 4096;

  private final Switches switches;
  private final Workspace space;
  private final Pacer pacer;

  /** A row, a user, an owner, and an event's stamp and id. */
  private final RecordSorter changes;

  private ListEntries entries;

  private long entryCount;

  /** The lists of the rows before those of {@link #entries}, which take half as many bytes so. */
  private final CellBuffer lists;

  /** A row, an owner, and a change of their count. */
  private final RecordSorter counts;

  private final ByteWriter cell = new ByteWriter();
  private long countedRow = -1;
  private long countedOwner;
  private long counted;

  SwitchAdvance(Switches switches, Workspace space) {
    this.switches = switches;
    pacer = space.pacer();
    this.space = space;
    Workspace most = new Workspace(space.memoryBytes() / 3 * 2, space.scratch(), pacer);
    changes = new RecordSorter(WIDTH, OWNER + 1, most);
    entries = newEntries(space);
    lists = new CellBuffer(space.part(6));
    counts = new RecordSorter(3, 2, space.part(12));
  }

  private static ListEntries newEntries(Workspace space) {
    return new ListEntries(space.part(12));
  }

  @Override
  public void add(ByteReader in) {
    changes.add(in.getLong(), in.getLong()).set(OWNER, in.getVarLong());
    changes.set(STAMP, in.getVarLong()).set(ID, in.getLong());
  }

  @Override
  public void write(Snapshot before, RunBuilder run) {
    RecordCursor sorted = changes.sorted();
    if (!sorted.hasRecord()) {
      return;
    }
    CellSink states = run.table(switches.states());
    new StoredCells(before, switches.states(), WIDTH, SwitchAdvance::keepDeciding)
        .join(sorted, pacer, (batch, from, to, stored) -> apply(batch, from, to, stored, states));
    changes.close();
    CellSink listed = run.table(switches.lists());
    lists.drainTo(listed);
    entries.write(listed);
    SumCell.writeAll(
        counts.sorted(), 1, (change, sum) -> sum[0] += change.get(2), run.table(switches.counts()));
    close();
  }

  private static boolean keepDeciding(RecordCursor change, Records batch, int last) {
    if (change.get(OWNER) != batch.get(last, OWNER)) {
      return false;
    }
    if (FollowState.beats(
        change.get(STAMP), change.get(ID), batch.get(last, STAMP), batch.get(last, ID))) {
      batch.set(last, STAMP, change.get(STAMP));
      batch.set(last, ID, change.get(ID));
    }
    return true;
  }

  /** Applies the changes of one row and user, of which there is one for each owner. */
  private void apply(Records batch, int from, int to, @Nullable ByteReader stored, CellSink out) {
    long row = batch.get(from, 0);
    long user = batch.get(from, 1);
    // The rows come in order, so the earlier ones have all their entries.
    if (row != countedRow && entryCount >= ENTRIES_PER_SORT) {
      entries.write(lists);
      entries.close();
      entries = newEntries(space);
      entryCount = 0;
    }
    cell.clear();
    for (int change = from; change < to; change++) {
      long owner = batch.get(change, OWNER);
      long stamp = batch.get(change, STAMP);
      StoreApi.Follows former = Switches.stateIn(stored, owner);
      if (FollowState.beats(stamp, batch.get(change, ID), former.stamp(), former.id())) {
        FollowState.write(stamp, batch.get(change, ID), cell.putVarLong(owner));
        if (stamp != former.stamp()) {
          int removed = list(row, user, owner, former.stamp(), true);
          count(row, owner, list(row, user, owner, stamp, false) - removed);
        }
      }
    }
    if (cell.size() > 0) {
      out.add(row, user, cell.array(), 0, cell.size());
    }
  }

  /**
   * Adds or removes the entry of a stamp, if its switch is on. Returns how many entries that is.
   */
  private int list(long row, long user, long owner, long stamp, boolean isRemoval) {
    if (!FollowState.follows(stamp)) {
      return 0;
    }
    entryCount++;
    entries.add(row, FollowState.time(stamp), user, owner, isRemoval);
    return 1;
  }

  private void count(long row, long owner, int change) {
    if (row != countedRow || owner != countedOwner) {
      countedRow = row;
      countedOwner = owner;
      counted = 0;
      counts.add(row, owner);
    }
    counted += change;
    counts.set(2, counted);
  }

  @Override
  public void close() {
    changes.close();
    entries.close();
    lists.close();
    counts.close();
  }
}
