package feedshift.views.accounts;

import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.views.changes.Slice;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import java.util.function.LongConsumer;

/** Adds a range's closes to one shard's {@link ClosedAccounts}. */
public final class CloseAdvance implements AutoCloseable {
  private static final byte[] MARK = {1};

  /** The keys of the new cells. A range names an account only at its first close. */
  private final RecordSorter cells;

  private boolean hasAny;

  public CloseAdvance(Workspace space) {
    cells = new RecordSorter(2, 2, space);
  }

  public void add(Slice slice) {
    slice.forEachClosed(user -> {
      cells.add(user, 0);
      hasAny = true;
    });
  }

  /** Writes all that has been collected, once, and gives each user in rising order. */
  public void write(RunBuilder run, LongConsumer onClosed) {
    if (!hasAny) {
      return;
    }
    cells.add(0, ClosedAccounts.ANY);
    CellSink out = run.table(ClosedAccounts.TABLE);
    for (RecordCursor sorted = cells.sorted(); sorted.hasRecord(); sorted.advance()) {
      out.add(sorted.get(0), sorted.get(1), MARK, 0, MARK.length);
      if (sorted.get(1) == 0) {
        onClosed.accept(sorted.get(0));
      }
    }
  }

  @Override
  public void close() {
    cells.close();
  }
}
