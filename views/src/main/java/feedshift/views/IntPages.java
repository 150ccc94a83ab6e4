package feedshift.views;

import java.util.Arrays;

/** An int for each ordinal. One thread writes, and any thread reads the ordinals it was handed. */
final class IntPages {
  private static final int PAGE_BITS = 14;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  private volatile int[][] pages = new int[16][];

  int get(int ordinal) {
    return pages[ordinal >>> PAGE_BITS][ordinal & PAGE_MASK];
  }

  /** Sets an ordinal that has a value, or the next one. */
  void set(int ordinal, int value) {
    int page = ordinal >>> PAGE_BITS;
    if (page == pages.length || pages[page] == null) {
      int[][] grown = page < pages.length ? pages : Arrays.copyOf(pages, 2 * page);
      grown[page] = new int[PAGE_MASK + 1];
      pages = grown;
    }
    pages[page][ordinal & PAGE_MASK] = value;
  }
}
