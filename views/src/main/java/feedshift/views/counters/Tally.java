package feedshift.views.counters;

import feedshift.core.Layout;
import feedshift.engine.Touches;

/** The sums of one counter, by key and post. */
final class Tally {
  private static final int KEY = 0;
  private static final int POST = 1;
  private static final int COUNT = 2;
  private static final int FIELDS = 3;
  private static final int FIRST_RECORDS = 16;

  /** A smaller table is in the processor's cache, and gains nothing from {@link Touches}. */
  private static final int LEAST_TOUCHED_RECORDS = 1 << 10;

  /** Receives one sum. */
  @FunctionalInterface
  interface Visitor {
    void visit(long key, long post, long count);
  }

  /** Open addressing, over a power of two. A record whose count is zero is free. */
  private long[] table = new long[FIRST_RECORDS * FIELDS];

  private int records = FIRST_RECORDS;
  private int used;

  /** Changes wait here until their places in the table can be touched together. */
  private long[] waiting = {};

  private int[] homes = {};
  private int waitingCount;

  void raise(long key, long post, long times) {
    if (records < LEAST_TOUCHED_RECORDS) {
      add(key, post, times, home(key, post));
      makeRoomFor(1);
      return;
    }
    int at = waitingCount * FIELDS;
    waiting[at + KEY] = key;
    waiting[at + POST] = post;
    waiting[at + COUNT] = times;
    if (++waitingCount == Touches.BATCH) {
      addWaiting();
    }
  }

  long bytes() {
    return (long) Long.BYTES * table.length;
  }

  void forEach(Visitor visitor) {
    addWaiting();
    for (int at = 0; at < table.length; at += FIELDS) {
      if (table[at + COUNT] != 0) {
        visitor.visit(table[at + KEY], table[at + POST], table[at + COUNT]);
      }
    }
  }

  private void addWaiting() {
    makeRoomFor(waitingCount);
    for (int i = 0; i < waitingCount; i++) {
      homes[i] = home(waiting[i * FIELDS + KEY], waiting[i * FIELDS + POST]);
    }
    long sum = 0;
    for (int i = 0; i < waitingCount; i++) {
      // Its first field, and the last of the record after it, where a search often goes on.
      sum += table[homes[i]] + table[Math.min(homes[i] + 2 * FIELDS, table.length) - 1];
    }
    Touches.keep(sum);
    for (int i = 0, at = 0; i < waitingCount; i++, at += FIELDS) {
      add(waiting[at + KEY], waiting[at + POST], waiting[at + COUNT], homes[i]);
    }
    waitingCount = 0;
  }

  private int home(long key, long post) {
    // Not the key's own hash, which chose the shard.
    return Layout.bucket(~key + 31 * Long.rotateLeft(post, 32), records) * FIELDS;
  }

  private void add(long key, long post, long times, int home) {
    long[] sums = table;
    int at = home;
    while (((sums[at + KEY] ^ key) | (sums[at + POST] ^ post)) != 0 && sums[at + COUNT] != 0) {
      at = at + FIELDS == sums.length ? 0 : at + FIELDS;
    }
    used += sums[at + COUNT] == 0 ? 1 : 0;
    sums[at + KEY] = key;
    sums[at + POST] = post;
    sums[at + COUNT] += times;
  }

  /** Keeps the table at most five eighths full, since each further probe is a missed branch. */
  private void makeRoomFor(int more) {
    if (8L * (used + more) <= 5L * records) {
      return;
    }
    long[] old = table;
    table = new long[Math.multiplyExact(2, old.length)];
    records *= 2;
    used = 0;
    for (int at = 0; at < old.length; at += FIELDS) {
      if (old[at + COUNT] != 0) {
        add(old[at + KEY], old[at + POST], old[at + COUNT], home(old[at + KEY], old[at + POST]));
      }
    }
    if (records == LEAST_TOUCHED_RECORDS) {
      waiting = new long[Touches.BATCH * FIELDS];
      homes = new int[Touches.BATCH];
    }
  }
}
