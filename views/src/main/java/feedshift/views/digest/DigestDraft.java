package feedshift.views.digest;

import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.views.feeds.FeedTables;
import feedshift.views.sort.Workspace;
import java.util.List;

/**
 * A {@link Digest} that is begun before its cut is known. A digest is a sum over cells and entries,
 * so the draft reads all of one version, and later takes out and adds in only what has changed. See
 * journal/digests-ahead.md.
 */
public final class DigestDraft implements AutoCloseable {
  private final List<Table> tables;
  private final boolean hasSharedRows;
  private final Workspace space;
  private final ScanMeter meter;
  private final Sums<Digest> sums;
  private final SharedReferences shared = new SharedReferences();

  public DigestDraft(List<Table> tables, Workspace space, ScanMeter meter) {
    this.tables = tables;
    this.space = space;
    this.meter = meter;
    hasSharedRows = tables.contains(FeedTables.SHARED_POSTS);
    sums = Digest.emptySums(tables, space);
  }

  /** Reads the earlier version. */
  public void begin(Snapshot before) {
    TableScan scan = new TableScan(before, sums, space.pacer(), meter, shared);
    Digest.digested(tables).forEach(table -> scan.add(table, Digest.sumsFor(table, tables)));
  }

  /** Returns what {@link Digest#of} would for the later version. The caller closes the sums. */
  public Sums<Digest> complete(Changes changes) {
    TableScan scan = new TableScan(changes.after(), sums, space.pacer(), meter, shared);
    Digest.digested(tables)
        .forEach(table -> scan.addChanges(changes, table, Digest.sumsFor(table, tables)));
    if (hasSharedRows) {
      scan.readSharedRows();
    }
    shared.forEach(scan::addSharedRow);
    return sums;
  }

  @Override
  public void close() {
    sums.close();
  }
}
