package feedshift.client.balance;

import java.util.Arrays;

/** The p95 of one gateway's last reads. A mean would hide stalls that hit one read in ten. */
final class Tail {
  private static final int KEPT = 200;

  /** With so many, the p95 is the third slowest, so one or two costly reads do not set it. */
  private static final int LEAST = 50;

  private static final int SORT_EVERY = 10;

  private final long[] nanos = new long[KEPT];
  private long count;
  private long p95;

  void add(long took) {
    nanos[(int) (count++ % KEPT)] = took;
    if (count >= LEAST && count % SORT_EVERY == 0) {
      long[] sorted = Arrays.copyOf(nanos, (int) Math.min(count, KEPT));
      Arrays.sort(sorted);
      p95 = sorted[sorted.length - 1 - sorted.length / 20];
    }
  }

  /** It is 0 until there are enough reads. */
  long p95() {
    return p95;
  }

  void clear() {
    count = 0;
    p95 = 0;
  }
}
