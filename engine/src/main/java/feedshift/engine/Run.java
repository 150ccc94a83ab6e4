package feedshift.engine;

/** Cells of all a store's tables, which no longer change. Safe on any thread. */
public interface Run {
  /** A new cursor, which stands before the first cell. */
  Cells cells(Table table);

  /** How much memory or disk the run takes. */
  long bytes();
}
