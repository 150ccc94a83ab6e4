package feedshift.views;

/**
 * A stretch of {@link SortKey}s, packed in a long. Fan-out sorts one span for each follower and
 * author, rather than one record for each entry. It lies in {@link PostChanges#keys} or in a
 * shard's own pool.
 */
final class Span {
  static final long EMPTY = 0;

  private Span() {}

  static long ofChanges(int start, int length) {
    return (long) start << 32 | length;
  }

  static long ofPool(int start, int length) {
    return ofChanges(start, length) | Long.MIN_VALUE;
  }

  static boolean isInPool(long span) {
    return span < 0;
  }

  static int start(long span) {
    return (int) (span >>> 32) & Integer.MAX_VALUE;
  }

  static int length(long span) {
    return (int) span;
  }
}
