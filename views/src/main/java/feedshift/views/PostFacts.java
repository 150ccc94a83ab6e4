package feedshift.views;

import java.util.Arrays;

/**
 * The twelve bytes of each directory record that sorting, following and digests need, so that they
 * rarely read a header. One thread writes, and any thread reads the ordinals it was handed.
 */
final class PostFacts {
  /** So few pages that their bounds stay in the processor's cache. The first one starts small. */
  private static final int PAGE_BITS = 18;

  private static final int PAGE_RECORDS = 1 << PAGE_BITS;
  private static final int FIRST_RECORDS = 256;

  /** Zero for a delete, which is in no feed. */
  private static final int STEP = 0;

  /**
   * The author's previous record, so that an author's posts need no array of their own; and, lowest
   * bit, whether the record is shared.
   */
  private static final int LINK = 1;

  /**
   * A page starts with these two fields of each record. Fingerprints fill it from its end, so that
   * a digest reads a third as much memory. A delete has its post's ordinal there.
   */
  private static final int FRONT_FIELDS = 2;

  private static final int FIELDS = 3;

  private volatile int[][] pages = {new int[FIRST_RECORDS * FIELDS]};

  /** Adds the next ordinal. */
  void add(int ordinal, Header header, int previous) {
    int index = ordinal >>> PAGE_BITS;
    int at = startOf(ordinal);
    if (index == pages.length || placeOf(ordinal) * FIELDS == pages[index].length) {
      int[][] grown = Arrays.copyOf(pages, index + 1);
      grown[index] = index == 0 ? doubled(grown[0]) : new int[PAGE_RECORDS * FIELDS];
      pages = grown;
    }
    int[] page = pages[index];
    page[at + STEP] = header.delete ? 0 : SortKey.step(header.time);
    page[backOf(ordinal, page)] = header.delete ? PostDirectory.NO_POST : header.fingerprint();
    page[at + LINK] = (previous + 1) << 1;
  }

  private static int[] doubled(int[] page) {
    int records = page.length / FIELDS;
    int[] doubled = new int[2 * page.length];
    System.arraycopy(page, 0, doubled, 0, records * FRONT_FIELDS);
    System.arraycopy(page, page.length - records, doubled, doubled.length - records, records);
    return doubled;
  }

  void markShared(int ordinal) {
    pages[ordinal >>> PAGE_BITS][startOf(ordinal) + LINK] |= 1;
  }

  /** Whether other records have this one's identity: a delete, a twin or a rival post. */
  boolean isShared(int ordinal) {
    return (get(ordinal, LINK) & 1) != 0;
  }

  /** The same author's record with the next lower ordinal, or {@link PostDirectory#NO_POST}. */
  int previous(int ordinal) {
    return (get(ordinal, LINK) >>> 1) - 1;
  }

  boolean isDelete(int ordinal) {
    return step(ordinal) == 0;
  }

  void setDeletedPost(int delete, int post) {
    int[] page = pages[delete >>> PAGE_BITS];
    page[backOf(delete, page)] = post;
  }

  /** A post that the delete names, or {@link PostDirectory#NO_POST} if none had arrived. */
  int deletedPost(int delete) {
    int[] page = pages[delete >>> PAGE_BITS];
    return page[backOf(delete, page)];
  }

  /** The time, as {@link SortKey#step} gives it. */
  int step(int ordinal) {
    return get(ordinal, STEP);
  }

  /**
   * Replaces the first {@code count} ordinals with their fingerprints. The loop is so tight that
   * the processor overlaps its cache misses.
   */
  void toFingerprints(int[] ordinals, int count) {
    int[][] all = pages;
    for (int i = 0; i < count; i++) {
      int[] page = all[ordinals[i] >>> PAGE_BITS];
      ordinals[i] = page[backOf(ordinals[i], page)];
    }
  }

  long bytes() {
    return Arrays.stream(pages).mapToLong(page -> (long) Integer.BYTES * page.length).sum();
  }

  private int get(int ordinal, int field) {
    return pages[ordinal >>> PAGE_BITS][startOf(ordinal) + field];
  }

  private static int startOf(int ordinal) {
    return placeOf(ordinal) * FRONT_FIELDS;
  }

  private static int backOf(int ordinal, int[] page) {
    return page.length - 1 - placeOf(ordinal);
  }

  private static int placeOf(int ordinal) {
    return ordinal & (PAGE_RECORDS - 1);
  }
}
