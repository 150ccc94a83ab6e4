package feedshift.views.sort;

import java.util.Arrays;

/**
 * Sorts the keys of one feed's entries. They are spread over time, so dealing them into about as
 * many buckets leaves them nearly in order, without the mispredicted branches of a comparison sort.
 */
public final class KeySorter {
  private static final int FEWEST = 32;

  /** Bounds the scratch space. */
  private static final int MOST = 1 << 14;

  private static final int SMALL_BUCKET = 16;

  private long[] scratch = {};
  private int[] next = {};

  /** Sorts the first {@code size} keys, which are not negative. */
  public void sort(long[] keys, int size) {
    if (size < FEWEST || size > MOST) {
      Arrays.sort(keys, 0, size);
      return;
    }
    int buckets = 2 * Integer.highestOneBit(size);
    if (scratch.length < buckets) {
      scratch = new long[buckets];
      next = new int[buckets];
    }
    long least = Long.MAX_VALUE;
    long most = 0;
    for (int i = 0; i < size; i++) {
      least = Math.min(least, keys[i]);
      most = Math.max(most, keys[i]);
    }
    int shift =
        Math.max(
            0, Long.numberOfLeadingZeros(buckets - 1L) - Long.numberOfLeadingZeros(most - least));
    int largest = deal(keys, size, least, shift, buckets);
    for (int bucket = 0, start = 0; largest > SMALL_BUCKET && bucket < buckets; bucket++) {
      if (next[bucket] - start > SMALL_BUCKET) {
        Arrays.sort(scratch, start, next[bucket]);
      }
      start = next[bucket];
    }
    for (int i = 0; i < size; i++) {
      long key = scratch[i];
      int at = i;
      for (; at > 0 && keys[at - 1] > key; at--) {
        keys[at] = keys[at - 1];
      }
      keys[at] = key;
    }
  }

  /** Groups the keys in the scratch space, notes each group's end, and returns the largest size. */
  private int deal(long[] keys, int size, long least, int shift, int buckets) {
    int[] places = next;
    long[] dealt = scratch;
    Arrays.fill(places, 0, buckets, 0);
    for (int i = 0; i < size; i++) {
      places[(int) ((keys[i] - least) >>> shift)]++;
    }
    int largest = 0;
    for (int bucket = 0, start = 0; bucket < buckets; bucket++) {
      int count = places[bucket];
      largest = Math.max(largest, count);
      places[bucket] = start;
      start += count;
    }
    for (int i = 0; i < size; i++) {
      dealt[places[(int) ((keys[i] - least) >>> shift)]++] = keys[i];
    }
    return largest;
  }
}
