package feedshift.views.sort;

import feedshift.runtime.Pacer;
import java.util.Arrays;

/**
 * Sorts keys that are spread out, as ids and the times of a feed's entries are. Dealing them into
 * about as many buckets leaves them nearly in order, without the mispredicted branches of a
 * comparison sort.
 */
public final class KeySorter {
  private static final int FEWEST = 32;

  /** So many keys and their buckets stay in the processor's cache. More are first split. */
  private static final int MOST = 1 << 14;

  private static final int MOST_PARTS = 1 << 10;
  private static final int SMALL_BUCKET = 16;

  /** The keys between two steps of a pacer. */
  private static final int STRIDE = 1 << 17;

  private long[] scratch = {};
  private int[] next = {};

  /** Sorts the first {@code size} keys, which are not negative. */
  public void sort(long[] keys, int size, Pacer pacer) {
    if (size <= MOST) {
      sortFew(keys, keys, 0, size);
    } else {
      split(keys, new long[size], 0, size, pacer);
    }
  }

  private void split(long[] keys, long[] spare, int from, int to, Pacer pacer) {
    int[] ends = new int[Math.min(MOST_PARTS, Integer.highestOneBit((to - from) / (MOST / 8)))];
    if (deal(keys, from, to, spare, from, ends, ends.length, pacer) == to - from) {
      return;
    }
    int start = from;
    for (int end : ends) {
      if (end - start <= MOST) {
        sortFew(spare, keys, start, end);
      } else {
        System.arraycopy(spare, start, keys, start, end - start);
        split(keys, spare, start, end, pacer);
      }
      if (start / STRIDE != end / STRIDE) {
        pacer.step();
      }
      start = end;
    }
  }

  /** Puts a range of the source into the same range of the target, in order. */
  private void sortFew(long[] source, long[] target, int from, int to) {
    int size = to - from;
    if (size < FEWEST) {
      System.arraycopy(source, from, target, from, size);
      Arrays.sort(target, from, to);
      return;
    }
    int buckets = 2 * Integer.highestOneBit(size);
    if (scratch.length < buckets) {
      scratch = new long[buckets];
      next = new int[buckets];
    }
    long[] dealt = scratch;
    int largest = deal(source, from, to, dealt, 0, next, buckets, Pacer.NONE);
    for (int bucket = 0, start = 0; largest > SMALL_BUCKET && bucket < buckets; bucket++) {
      if (next[bucket] - start > SMALL_BUCKET) {
        Arrays.sort(dealt, start, next[bucket]);
      }
      start = next[bucket];
    }
    // The highest key stays in a register, so only a key that belongs lower still takes a branch.
    long highest = dealt[0];
    for (int i = 1; i < size; i++) {
      long differing = dealt[i] - highest;
      long key = highest + (differing & (differing >> 63));
      highest += differing & ~(differing >> 63);
      int at = from + i - 1;
      for (; at > from && target[at - 1] > key; at--) {
        target[at] = target[at - 1];
      }
      target[at] = key;
    }
    target[to - 1] = highest;
  }

  /**
   * Groups keys in another array from {@code first} on, and notes each group's end. Returns the
   * largest group's size, which is that of all only if the keys are equal.
   */
  private static int deal(
      long[] keys,
      int from,
      int to,
      long[] dealt,
      int first,
      int[] places,
      int buckets,
      Pacer pacer) {
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = from; i < to; i++) {
      least = Math.min(least, keys[i]);
      most = Math.max(most, keys[i]);
    }
    int shift =
        Math.max(
            0, Long.numberOfLeadingZeros(buckets - 1L) - Long.numberOfLeadingZeros(most - least));
    Arrays.fill(places, 0, buckets, 0);
    for (int i = from; i < to; i++) {
      places[(int) ((keys[i] - least) >>> shift)]++;
    }
    int largest = 0;
    for (int bucket = 0, start = first; bucket < buckets; bucket++) {
      int count = places[bucket];
      largest = Math.max(largest, count);
      places[bucket] = start;
      start += count;
    }
    for (int start = from; start < to; start += STRIDE, pacer.step()) {
      for (int i = start, end = Math.min(to, start + STRIDE); i < end; i++) {
        dealt[places[(int) ((keys[i] - least) >>> shift)]++] = keys[i];
      }
    }
    return largest;
  }
}
