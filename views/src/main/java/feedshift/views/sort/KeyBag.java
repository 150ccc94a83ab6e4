package feedshift.views.sort;

import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Counts keys, or pairs of keys, by sorting them. A hash table of millions would miss the
 * processor's cache for each, and its content would still have to be sorted.
 */
public final class KeyBag {
  /** Receives a key with how often it was added. */
  @FunctionalInterface
  public interface Visitor {
    void visit(long key, long second, int times);
  }

  private final LongArrayList keys = new LongArrayList(0);
  private final @Nullable Records pairs;

  /** Without pairs, every second key is taken as 0. */
  public KeyBag(boolean hasPairs) {
    pairs = hasPairs ? new Records(2, 0) : null;
  }

  /** Neither key is negative. */
  public void add(long key, long second) {
    if (pairs == null) {
      keys.add(key);
    } else {
      pairs.add(key, second);
    }
  }

  public int size() {
    return pairs == null ? keys.size() : pairs.size();
  }

  /** The memory that it takes, with its room to grow. Sorting takes up to as much again. */
  public long bytes() {
    return pairs == null ? (long) Long.BYTES * keys.elements().length : pairs.bytes();
  }

  /** Sorts at least one key, and returns the highest. */
  public long sort(KeySorter sorter, Pacer pacer) {
    if (pairs == null) {
      sorter.sort(keys.elements(), keys.size(), pacer);
      return keys.topLong();
    }
    pairs.sort(2, pacer);
    return pairs.get(pairs.size() - 1, 0);
  }

  /** Visits each of the sorted keys once, and starts anew. */
  public void drain(Visitor visitor) {
    if (pairs == null) {
      long[] all = keys.elements();
      for (int start = 0, end = 0, size = keys.size(); start < size; start = end) {
        do {
          end++;
        } while (end < size && all[end] == all[start]);
        visitor.visit(all[start], 0, end - start);
      }
      keys.clear();
    } else {
      long[] all = pairs.fields();
      for (int start = 0, end = 0, size = 2 * pairs.size(); start < size; start = end) {
        do {
          end += 2;
        } while (end < size && all[end] == all[start] && all[end + 1] == all[start + 1]);
        visitor.visit(all[start], all[start + 1], (end - start) / 2);
      }
      pairs.truncate(0);
    }
  }
}
