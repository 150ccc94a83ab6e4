package feedshift.engine;

/**
 * Sorted keys. A table on a row's leading bits narrows each search to a few neighbouring keys when
 * rows are spread evenly, and a binary search covers any other spread.
 */
final class KeyIndex {
  private static final long[] ALL_ZERO = {};

  private final long[] rows;
  private final long[] columns;
  private final long firstRow;
  private final int shift;
  private final int[] bucketStarts;

  /** Takes at least one key. Columns may be empty if all of them are 0. */
  KeyIndex(long[] rows, long[] columns) {
    this.rows = rows;
    this.columns = isAllZero(columns) ? ALL_ZERO : columns;
    firstRow = rows[0];
    long span = rows[rows.length - 1] - firstRow;
    int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.length / 2);
    shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - bucketBits);
    bucketStarts = new int[(int) (span >>> shift) + 2];
    for (long row : rows) {
      bucketStarts[(int) ((row - firstRow) >>> shift) + 1]++;
    }
    for (int i = 1; i < bucketStarts.length; i++) {
      bucketStarts[i] += bucketStarts[i - 1];
    }
  }

  private static boolean isAllZero(long[] values) {
    for (long value : values) {
      if (value != 0) {
        return false;
      }
    }
    return true;
  }

  int size() {
    return rows.length;
  }

  long row(int index) {
    return rows[index];
  }

  long column(int index) {
    return columns.length == 0 ? 0 : columns[index];
  }

  /** An index close to the row's {@link #floor}, found with no search. */
  int near(long row) {
    return Math.min(bucketStarts[bucketOf(Math.max(row, firstRow))], rows.length - 1);
  }

  private int bucketOf(long row) {
    return (int) Math.min((row - firstRow) >>> shift, bucketStarts.length - 2);
  }

  /** The index of the last key at or before the given one, or 0 if there is none. */
  int floor(long row, long column) {
    if (row < firstRow) {
      return 0;
    }
    int bucket = bucketOf(row);
    int low = bucketStarts[bucket];
    int high = bucketStarts[bucket + 1];
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows[middle] < row || (rows[middle] == row && column(middle) <= column)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Math.max(0, low - 1);
  }

  long bytes() {
    return (long) Long.BYTES * (rows.length + columns.length)
        + (long) Integer.BYTES * bucketStarts.length;
  }
}
