package feedshift.liststore;

import feedshift.engine.Cells;

/** A cursor over one row of the base, as it was when loaded. It ends at the row's end. */
interface RowCursor extends Cells {
  /** Stands before the row's first cell. The table must not change during this call. */
  void load(long row);
}
