package feedshift.views.optional;

import feedshift.core.api.StoreApi;
import feedshift.core.event.FollowState;
import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowWriter;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Records;
import feedshift.views.sort.Workspace;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a range's changes into one shard's part of the tables of some {@link Switches}. */
final class SwitchAdvance implements Part.Advance {
  private static final int OWNER = 2;
  private static final int STAMP = 3;
  private static final int ID = 4;
  private static final int WIDTH = 5;
  private static final int IS_REMOVAL = 4;

  private final Switches switches;
  private final @Nullable EndedSwitches ended;
  private final Pacer pacer;

  /** A row, a user, an owner, and an event's stamp and id. */
  private final RecordSorter changes;

  /** A row; a time, a user and an owner, counted down so that they sort rising; and a flag. */
  private final RecordSorter entries;

  /** A row, an owner, and a change of their count. */
  private final RecordSorter counts;

  private final ByteWriter cell = new ByteWriter();
  private long countedRow = -1;
  private long countedOwner;
  private long counted;

  SwitchAdvance(Switches switches, @Nullable EndedSwitches ended, Workspace space) {
    this.ended = ended;
    this.switches = switches;
    pacer = space.pacer();
    changes = new RecordSorter(WIDTH, OWNER + 1, space.part(2));
    entries = new RecordSorter(WIDTH, IS_REMOVAL, space.part(3));
    counts = new RecordSorter(3, 2, space.part(6));
  }

  @Override
  public void add(ByteReader in) {
    long row = in.getLong();
    long user = in.getLong();
    if (user == Switches.CLOSE) {
      Objects.requireNonNull(ended).addClose(row);
      return;
    }
    changes.add(row, user).set(OWNER, in.getVarLong());
    changes.set(STAMP, in.getVarLong()).set(ID, in.getLong());
  }

  @Override
  public void write(Snapshot before, RunBuilder run) {
    EndedSwitches.Pass pass = ended == null ? null : ended.begin(before);
    RecordCursor sorted = changes.sorted();
    if (sorted.hasRecord()) {
      write(sorted, before, run, pass);
    }
    if (pass != null) {
      pass.finish();
    }
    closeSorters();
  }

  @Override
  public void writeLast(RunBuilder run) {
    if (ended != null) {
      ended.write(run);
    }
  }

  private void write(
      RecordCursor sorted, Snapshot before, RunBuilder run, EndedSwitches.@Nullable Pass pass) {
    CellSink states = run.table(switches.states());
    new StoredCells(before, switches.states(), WIDTH, SwitchAdvance::keepDeciding)
        .join(sorted, pacer, (batch, from, to, stored) -> apply(batch, from, to, stored, states));
    changes.close();
    writeLists(run.table(switches.lists()), pass);
    SumCell.writeAll(
        counts.sorted(), 1, (change, sum) -> sum[0] += change.get(2), run.table(switches.counts()));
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
    cell.clear();
    Switches.StateWalk states = new Switches.StateWalk(stored);
    for (int change = from; change < to; change++) {
      long owner = batch.get(change, OWNER);
      long stamp = batch.get(change, STAMP);
      StoreApi.Follows former = states.stateOf(owner);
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
    entries
        .add(row, FeedKey.END_OF_TIME - FollowState.time(stamp))
        .set(2, Long.MAX_VALUE - user)
        .set(3, Long.MAX_VALUE - owner)
        .set(IS_REMOVAL, isRemoval ? 1 : 0);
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

  private void writeLists(CellSink out, EndedSwitches.@Nullable Pass pass) {
    RowWriter writer = new RowWriter();
    Markers none = new Markers();
    for (RecordCursor sorted = entries.sorted(); sorted.hasRecord(); writer.finish()) {
      long row = sorted.get(0);
      if (pass != null) {
        pass.enterRow(row);
      }
      for (writer.start(row, none, out); sorted.isAt(row); sorted.advance()) {
        if (pass != null) {
          pass.addEntry(Long.MAX_VALUE - sorted.get(2), sorted.get(IS_REMOVAL) != 0);
        }
        writer.add(
            FeedKey.END_OF_TIME - sorted.get(1),
            Long.MAX_VALUE - sorted.get(2),
            Long.MAX_VALUE - sorted.get(3),
            0,
            sorted.get(IS_REMOVAL) != 0);
      }
    }
  }

  private void closeSorters() {
    changes.close();
    entries.close();
    counts.close();
  }

  @Override
  public void close() {
    closeSorters();
    if (ended != null) {
      ended.close();
    }
  }
}
