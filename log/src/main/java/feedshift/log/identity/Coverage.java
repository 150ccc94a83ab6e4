package feedshift.log.identity;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The times that any of some files cover. */
final class Coverage {
  /** The first and last time of each stretch, in order. */
  private final long[] spans;

  Coverage(List<TimeFile> files) {
    List<long[]> all = new ArrayList<>();
    for (TimeFile file : files) {
      for (int i = 0; i < file.spans().length; i += 2) {
        all.add(Arrays.copyOfRange(file.spans(), i, i + 2));
      }
    }
    all.sort(Comparator.comparingLong(span -> span[0]));
    LongArrayList joined = new LongArrayList();
    for (long[] span : all) {
      if (!joined.isEmpty() && span[0] <= joined.topLong()) {
        joined.push(Math.max(joined.popLong(), span[1]));
      } else {
        joined.addElements(joined.size(), span);
      }
    }
    spans = joined.toLongArray();
  }

  boolean covers(long time) {
    return covers(spans, time);
  }

  static boolean covers(long[] spans, long time) {
    if (spans.length == 0 || time > spans[spans.length - 1]) {
      return false;
    }
    int at = Arrays.binarySearch(spans, time);
    return at >= 0 || (-at - 1) % 2 == 1;
  }
}
