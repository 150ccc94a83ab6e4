package feedshift.views.bits;

import feedshift.engine.CellList;

/** Codes the keys of a packed block, as steps in the widths that the block needs. */
public final class KeyCode {
  public static final int MOST_HEAD_BYTES = 4;
  public static final int MOST_KEY_BYTES = 2 * Long.BYTES;

  private static final int COUNT_BITS = 6;

  /** No key is negative, so none is wider than 63 bits. */
  private static final int WIDTH_BITS = 6;

  private int rowWidth;
  private int columnWidth;
  private int columnStepWidth;
  private long row;
  private long column;

  /** Writes the number of cells, the widths and the first cell's column. */
  public void start(CellList cells, BitWriter out) {
    long rowSteps = 0;
    long columns = cells.column(0);
    long columnSteps = 0;
    for (int i = 1; i < cells.size(); i++) {
      long rowStep = cells.row(i) - cells.row(i - 1);
      long sameRow = (rowStep - 1) >> 63;
      rowSteps |= rowStep;
      columns |= cells.column(i) & ~sameRow;
      columnSteps |= (cells.column(i) - cells.column(i - 1)) & sameRow;
    }
    rowWidth = BitWriter.width(rowSteps);
    columnWidth = BitWriter.width(columns);
    columnStepWidth = BitWriter.width(columnSteps);
    out.put(cells.size() - 1, COUNT_BITS).put(rowWidth, WIDTH_BITS);
    out.put(columnWidth, WIDTH_BITS).put(columnStepWidth, WIDTH_BITS);
    out.putWide(cells.column(0), columnWidth);
  }

  /** Writes the key of any cell but the first. */
  public void put(CellList cells, int cell, BitWriter out) {
    long rowStep = cells.row(cell) - cells.row(cell - 1);
    // Where rows are short, no processor can guess which cell starts one. So masks decide.
    long sameRow = (rowStep - 1) >> 63;
    out.put(sameRow + 1, 1).putWide(rowStep, rowWidth & ~(int) sameRow);
    out.putWide(cells.column(cell) - (cells.column(cell - 1) & sameRow), widthOfColumn(sameRow));
  }

  private int widthOfColumn(long sameRow) {
    return columnWidth + ((columnStepWidth - columnWidth) & (int) sameRow);
  }

  /** Stands at the first cell's key, and returns the number of cells. */
  public int start(long firstRow, BitReader in) {
    int cells = in.getInt(COUNT_BITS) + 1;
    rowWidth = in.getInt(WIDTH_BITS);
    columnWidth = in.getInt(WIDTH_BITS);
    columnStepWidth = in.getInt(WIDTH_BITS);
    row = firstRow;
    column = in.getWide(columnWidth);
    return cells;
  }

  public void next(BitReader in) {
    long sameRow = in.get(1) - 1;
    row += in.getWide(rowWidth & ~(int) sameRow);
    column = (column & sameRow) + in.getWide(widthOfColumn(sameRow));
  }

  public long row() {
    return row;
  }

  public long column() {
    return column;
  }
}
