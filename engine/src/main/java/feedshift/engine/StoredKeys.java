package feedshift.engine;

import java.nio.ByteBuffer;

/** Searches sorted records of one width, each of which starts with a row and a column. */
final class StoredKeys {
  static final int ROW = 0;
  static final int COLUMN = Long.BYTES;

  private StoredKeys() {}

  /**
   * The last record at or before the key, or 0 if there is none. The search starts where evenly
   * spread rows would put the key, and widens from there. It stays in range whatever the bytes are.
   */
  static int floor(ByteBuffer bytes, int start, int width, int count, long row, long column) {
    long first = bytes.getLong(start);
    double span = (double) bytes.getLong(start + (count - 1) * width) - first + 1;
    int guess = Math.clamp((int) ((row - first) / span * (count - 1)), 0, count - 1);
    return floorNear(guess, bytes, start, width, count, row, column);
  }

  /** The same, from the caller's guess. */
  static int floorNear(
      int guess, ByteBuffer bytes, int start, int width, int count, long row, long column) {
    int low = guess;
    int high = guess + 1;
    if (isAtOrBefore(bytes, start + guess * width, row, column)) {
      for (int step = 1;
          high < count && isAtOrBefore(bytes, start + high * width, row, column);
          step *= 2) {
        low = high;
        high = Math.min(count, high + step);
      }
    } else {
      int step = 1;
      do {
        high = low;
        low = Math.max(0, low - step);
        step *= 2;
      } while (low > 0 && !isAtOrBefore(bytes, start + low * width, row, column));
    }
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (isAtOrBefore(bytes, start + middle * width, row, column)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static boolean isAtOrBefore(ByteBuffer bytes, int at, long row, long column) {
    long stored = bytes.getLong(at + ROW);
    return stored < row || (stored == row && bytes.getLong(at + COLUMN) <= column);
  }
}
