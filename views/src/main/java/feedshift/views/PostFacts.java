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

  private static final int FINGERPRINT = 1;

  /** A delete has this in place of a fingerprint. */
  private static final int DELETED_POST = FINGERPRINT;

  /**
   * The author's previous record, so that an author's posts need no array of their own; and, lowest
   * bit, whether the record is shared.
   */
  private static final int LINK = 2;

  private static final int FIELDS = 3;

  private volatile int[][] pages = {new int[FIRST_RECORDS * FIELDS]};

  /** Adds the next ordinal. */
  void add(int ordinal, Header header, int previous) {
    int index = ordinal >>> PAGE_BITS;
    int at = startOf(ordinal);
    if (index == pages.length || at == pages[index].length) {
      int[][] grown = Arrays.copyOf(pages, index + 1);
      grown[index] = index == 0 ? Arrays.copyOf(grown[0], 2 * at) : new int[PAGE_RECORDS * FIELDS];
      pages = grown;
    }
    int[] page = pages[index];
    page[at + STEP] = header.delete ? 0 : SortKey.step(header.time);
    page[at + FINGERPRINT] = header.delete ? PostDirectory.NO_POST : header.fingerprint();
    page[at + LINK] = (previous + 1) << 1;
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
    pages[delete >>> PAGE_BITS][startOf(delete) + DELETED_POST] = post;
  }

  /** A post that the delete names, or {@link PostDirectory#NO_POST} if none had arrived. */
  int deletedPost(int delete) {
    return get(delete, DELETED_POST);
  }

  /** The time, as {@link SortKey#step} gives it. */
  int step(int ordinal) {
    return get(ordinal, STEP);
  }

  int fingerprint(int ordinal) {
    return get(ordinal, FINGERPRINT);
  }

  long bytes() {
    return Arrays.stream(pages).mapToLong(page -> (long) Integer.BYTES * page.length).sum();
  }

  private int get(int ordinal, int field) {
    return pages[ordinal >>> PAGE_BITS][startOf(ordinal) + field];
  }

  private static int startOf(int ordinal) {
    return (ordinal & (PAGE_RECORDS - 1)) * FIELDS;
  }
}
