package feedshift.views.bits;

import feedshift.engine.CellList;

/**
 * Codes the keys of a packed block, as lists of steps. Where rows are short, no processor can guess
 * which cell starts one, so masks take the place of branches.
 */
public final class KeyCode {
  public static final int MOST_HEAD_BYTES = 4;
  public static final int MOST_KEY_BYTES = 2 * Long.BYTES;

  private static final int COUNT_BITS = 6;

  private final long[] rowSteps = new long[CellList.MOST_CELLS];
  private final long[] firstColumns = new long[CellList.MOST_CELLS];
  private final long[] columnSteps = new long[CellList.MOST_CELLS];

  public void write(CellList cells, BitWriter out) {
    long startsRow = 0;
    int rows = 0;
    firstColumns[0] = cells.column(0);
    for (int i = 1; i < cells.size(); i++) {
      long rowStep = cells.row(i) - cells.row(i - 1);
      long isNewRow = -rowStep >>> 63;
      startsRow |= isNewRow << (i - 1);
      rowSteps[rows] = rowStep;
      firstColumns[rows + 1] = cells.column(i);
      columnSteps[i - 1 - rows] = cells.column(i) - cells.column(i - 1);
      rows += (int) isNewRow;
    }
    out.put(cells.size() - 1, COUNT_BITS).put(startsRow, cells.size() - 1);
    out.putList(rowSteps, rows).putList(firstColumns, rows + 1);
    out.putList(columnSteps, cells.size() - 1 - rows);
  }

  /** Sets the keys of a list's cells, and returns their number. */
  public int read(BitReader in, long firstRow, CellList cells) {
    int count = in.getInt(COUNT_BITS) + 1;
    long startsRow = in.get(count - 1);
    int allRows = Long.bitCount(startsRow);
    in.getList(rowSteps, allRows);
    in.getList(firstColumns, allRows + 1);
    in.getList(columnSteps, count - 1 - allRows);
    long row = firstRow;
    long column = firstColumns[0];
    cells.setKey(0, row, column);
    for (int i = 1, rows = 0; i < count; i++) {
      long isNewRow = -(startsRow >>> (i - 1) & 1);
      row += rowSteps[rows] & isNewRow;
      column += columnSteps[i - 1 - rows];
      column ^= (column ^ firstColumns[rows + 1]) & isNewRow;
      rows -= (int) isNewRow;
      cells.setKey(i, row, column);
    }
    return count;
  }
}
