package feedshift.harness;

/**
 * Counter values that finished reads have seen in one data center, which no later read may go
 * under. It is a cache of fixed size: a subject is forgotten when another takes its slot. Any
 * thread may call it, so reads may come in another order than they finished in.
 */
final class Floors {
  private static final int SLOTS = 1 << 15;
  private static final int WIDTH = 2 + Counter.COUNT;

  private final long[] table = new long[SLOTS * WIDTH];

  /**
   * Checks one subject's counters, and remembers them if they bind everyone.
   *
   * @param shared false if the viewer's own writes may have raised them before others see that
   */
  synchronized void check(long subject, long[] values, boolean shared, long began, long finished) {
    int slot = (int) (subject & (SLOTS - 1)) * WIDTH;
    boolean known = table[slot] == subject;
    if (known && table[slot + 1] < began) {
      for (int i = 0; i < Counter.COUNT; i++) {
        if (values[i] != Page.ABSENT && values[i] < table[slot + 2 + i]) {
          throw new WrongAnswer(
              "falling counter",
              "%s of %d fell from %d to %d"
                  .formatted(Counter.ALL.get(i).field(), subject, table[slot + 2 + i], values[i]));
        }
      }
    }
    if (shared) {
      table[slot] = subject;
      table[slot + 1] = Math.max(finished, known ? table[slot + 1] : 0);
      for (int i = 0; i < Counter.COUNT; i++) {
        table[slot + 2 + i] = Math.max(values[i], known ? table[slot + 2 + i] : 0);
      }
    }
  }

  /** A viewer's writes can raise any post's or restaurant's counters, but no other author's. */
  synchronized void checkHomePage(Page page, long viewer, long began, long finished) {
    for (Page.Entry entry : page.entries()) {
      check(entry.id, entry.ofPost, false, began, finished);
      check(entry.restaurant, entry.ofRestaurant, false, began, finished);
      check(entry.author, entry.ofAuthor, entry.author != viewer, began, finished);
    }
  }
}
