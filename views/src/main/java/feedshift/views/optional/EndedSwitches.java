package feedshift.views.optional;

import feedshift.core.api.StoreApi;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.runtime.Pacer;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;

/**
 * Counts, for each user, the lists of this shard's closed subjects that name that user. Only a
 * closed account's own shard knows whose totals of follows must fall, so it keeps these
 * corrections, and a read subtracts those of all shards. See journal/closing-accounts.md.
 *
 * <p>It serves one step, and switches whose rows have one subject each.
 */
final class EndedSwitches implements AutoCloseable {
  /** The columns: a user's count, the mark of a closed row, and in row 0 the number of marks. */
  static final int COUNT = 0;

  private static final int MARK = 1;
  private static final int MARKS = 2;

  private static final int ENTRIES_AT_ONCE = 4096;

  private final Switches switches;
  private final Pacer pacer;
  private final RecordSorter closedRows;

  /** A row, a column, and what is added to that cell. */
  private final RecordSorter sums;

  EndedSwitches(Switches switches, Workspace space) {
    this.switches = switches;
    pacer = space.pacer();
    closedRows = new RecordSorter(2, 1, space.part(4));
    sums = new RecordSorter(3, 2, space);
  }

  /** The log tells of each subject's close once. */
  void addClose(long row) {
    closedRows.add(row, 0);
  }

  /** Begins the step's pass over its rows, for a store that stands at {@code before}. */
  Pass begin(Snapshot before) {
    return new Pass(before);
  }

  /** Follows the step's changes of the lists, in the order of their rows. */
  final class Pass {
    private final Snapshot before;
    private final RecordCursor closes = closedRows.sorted();
    private final boolean hadCloses;
    private boolean isRowClosed;

    private Pass(Snapshot before) {
      this.before = before;
      hadCloses = before.get(switches.ended(), 0, MARKS) != null;
    }

    void enterRow(long row) {
      isRowClosed = hadCloses && before.get(switches.ended(), row, MARK) != null;
      for (; closes.hasRecord() && closes.get(0) <= row; closes.advance()) {
        isRowClosed |= closes.get(0) == row;
        closeRow(closes.get(0));
      }
    }

    /** A user enters the current row's list, or leaves it. */
    void addEntry(long user, boolean isRemoval) {
      if (isRowClosed) {
        sums.add(user, COUNT).set(2, isRemoval ? -1 : 1);
      }
    }

    void finish() {
      for (; closes.hasRecord(); closes.advance()) {
        closeRow(closes.get(0));
      }
    }

    private void closeRow(long row) {
      sums.add(row, MARK).set(2, 1);
      sums.add(0, MARKS).set(2, 1);
      FeedKey last = null;
      for (int count = ENTRIES_AT_ONCE; count == ENTRIES_AT_ONCE; pacer.step()) {
        var list =
            new FeedReader(new StoreApi.Stretch(last, ENTRIES_AT_ONCE), ReadBudget.unlimited());
        list.addList(before, switches.lists(), row);
        count = FeedEntries.count(list.entries());
        for (int i = 0; i < count; i++) {
          last = FeedEntries.key(list.entries(), i);
          sums.add(last.id(), COUNT).set(2, 1);
        }
      }
    }
  }

  /** Call it once the pass has finished. */
  void write(RunBuilder run) {
    RecordCursor sorted = sums.sorted();
    if (sorted.hasRecord()) {
      SumCell.writeAll(
          sorted, 1, (change, sum) -> sum[0] += change.get(2), run.table(switches.ended()));
    }
  }

  @Override
  public void close() {
    closedRows.close();
    sums.close();
  }
}
