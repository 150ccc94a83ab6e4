package feedshift.views.sort;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Searches by a test that holds up to some place, and fails from there on. */
public final class Search {
  private Search() {}

  /** The index of the first element that passes, or the list's size. */
  public static <T> int firstPassing(List<T> list, Predicate<T> test) {
    return bisect(0, list.size(), i -> !test.test(list.get(i)));
  }

  /**
   * The first index in the range that is not {@code before} the place, or {@code to}. It is
   * quickest near the start.
   */
  public static int gallop(int from, int to, IntPredicate before) {
    int low = from;
    int high = from;
    for (long stride = 1; high < to && before.test(high); stride *= 2) {
      low = high + 1;
      high = (int) Math.min(to, high + stride);
    }
    return bisect(low, high, before);
  }

  private static int bisect(int from, int to, IntPredicate before) {
    int low = from;
    int high = to;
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
