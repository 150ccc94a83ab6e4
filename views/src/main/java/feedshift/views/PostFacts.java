package feedshift.views;

import java.util.Arrays;

/**
 * The twelve bytes of each directory record that sorting, following and digests need, so that they
 * rarely read a header. One thread writes, and any thread reads the ordinals it was handed.
 */
final class PostFacts {
  private static final int PAGE_BITS = 14;
  private static final int PAGE_RECORDS = 1 << PAGE_BITS;
  private static final int PAGE_MASK = PAGE_RECORDS - 1;

  /**
   * A link is a {@link SortKey} with, in place of its own ordinal, one more than that of the
   * author's previous post. So an author's posts need no array of their own.
   */
  private volatile long[][] links = new long[16][];

  /** Apart from the links, since a digest reads them at random for every feed entry. */
  private volatile int[][] fingerprints = new int[16][];

  /** Adds the next ordinal. */
  void add(int ordinal, long time, int previousPost, int fingerprint) {
    int page = ordinal >>> PAGE_BITS;
    if ((ordinal & PAGE_MASK) == 0) {
      links = withPage(links, page, new long[PAGE_RECORDS]);
      fingerprints = withPage(fingerprints, page, new int[PAGE_RECORDS]);
    }
    links[page][ordinal & PAGE_MASK] = SortKey.of(time, previousPost + 1);
    fingerprints[page][ordinal & PAGE_MASK] = fingerprint;
  }

  void markShared(int ordinal) {
    links[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK] |= SortKey.FLAG;
  }

  /** Whether other records have this one's identity: a delete, a twin or a rival post. */
  boolean isShared(int ordinal) {
    return SortKey.isFlagged(link(ordinal));
  }

  /** The same author's post with the next lower ordinal, or {@link PostDirectory#NO_POST}. */
  int previousPost(int ordinal) {
    return SortKey.ordinal(link(ordinal)) - 1;
  }

  long sortKey(int ordinal) {
    return SortKey.withOrdinal(link(ordinal), ordinal);
  }

  int fingerprint(int ordinal) {
    return fingerprints[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
  }

  static long bytes(int records) {
    return Math.ceilDiv(records, PAGE_RECORDS) * (long) PAGE_RECORDS * (Long.BYTES + Integer.BYTES);
  }

  private long link(int ordinal) {
    return links[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
  }

  private static <T> T[] withPage(T[] pages, int index, T page) {
    T[] grown = index < pages.length ? pages : Arrays.copyOf(pages, 2 * index);
    grown[index] = page;
    return grown;
  }
}
