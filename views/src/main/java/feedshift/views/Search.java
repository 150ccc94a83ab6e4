package feedshift.views;

import java.util.function.IntPredicate;

/** Searches for places that are usually near the start. */
final class Search {
  private Search() {}

  /** The first index in the range that is not {@code before} the place, or {@code to}. */
  static int gallop(int from, int to, IntPredicate before) {
    int low = from;
    int high = from;
    for (long stride = 1; high < to && before.test(high); stride *= 2) {
      low = high + 1;
      high = (int) Math.min(to, high + stride);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (before.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
