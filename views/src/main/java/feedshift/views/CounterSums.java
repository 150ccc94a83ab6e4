package feedshift.views;

import feedshift.core.Counters;
import feedshift.engine.CellSink;
import feedshift.engine.Touches;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import java.util.Arrays;

/** Sums a range's counter changes, so that each subject costs one cell. */
final class CounterSums implements CounterChanges.Sink {
  private static final int KEY = 0;
  private static final int POST = 1;
  private static final int SLOT = 2;
  private static final int COUNT = 3;
  private static final int FIELDS = 4;

  private static final int USUAL_CHANGE_BYTES = 8;
  private static final int MOST_FIRST_RECORDS = 1 << 16;

  /** Open addressing. A record whose count is zero is free. */
  private long[] table;

  private int used;

  /** Changes wait here until their places in the table can be touched together. */
  private final long[] waiting = new long[Touches.BATCH * FIELDS];

  private final int[] homes = new int[Touches.BATCH];
  private int waitingCount;

  private CounterSums(int records) {
    table = new long[records * FIELDS];
  }

  static void write(Counters.Subject subject, ShardChanges changes, CellSink out) {
    ShardChanges.Section section = ShardChanges.Section.counting(subject);
    CounterSums sums =
        new CounterSums(
            Math.clamp(2 * changes.bytes(section) / USUAL_CHANGE_BYTES, 8, MOST_FIRST_RECORDS));
    changes.forEach(section, (_, in) -> CounterChanges.read(subject, in, sums));
    if (subject == Counters.Subject.USER) {
      changes.forEach(
          ShardChanges.Section.FOLLOWS,
          (_, in) -> {
            for (FollowChange change = new FollowChange(); change.next(in); ) {
              if (change.counts) {
                sums.raise(change.follower, 0, Counters.actorSlot(change.type()), 1);
              }
            }
          });
    }
    sums.write(subject, out, changes.pacer());
  }

  @Override
  public void raise(long key, long post, int slot, long times) {
    int at = waitingCount * FIELDS;
    waiting[at + KEY] = key;
    waiting[at + POST] = post;
    waiting[at + SLOT] = slot;
    waiting[at + COUNT] = times;
    if (++waitingCount == Touches.BATCH) {
      addWaiting();
    }
  }

  private void addWaiting() {
    while (4L * (used + waitingCount) * FIELDS > 3L * table.length) {
      grow();
    }
    for (int i = 0; i < waitingCount; i++) {
      homes[i] = home(waiting, i * FIELDS);
    }
    long sum = 0;
    for (int i = 0; i < waitingCount; i++) {
      // Its first field, and the last of the record after it, where a search often goes on.
      sum += table[homes[i]] + table[Math.min(homes[i] + 2 * FIELDS, table.length) - 1];
    }
    Touches.keep(sum);
    for (int i = 0; i < waitingCount; i++) {
      add(waiting, i * FIELDS, homes[i]);
    }
    waitingCount = 0;
  }

  private int home(long[] records, int at) {
    // Not the key's own hash, which chose the shard.
    long hash =
        Bytes.mix(
            ~records[at + KEY]
                + 31 * Long.rotateLeft(records[at + POST], 32)
                + (records[at + SLOT] << 56));
    return (int) (((hash >>> 32) * (table.length / FIELDS)) >>> 32) * FIELDS;
  }

  private void add(long[] records, int from, int home) {
    long key = records[from + KEY];
    long post = records[from + POST];
    long slot = records[from + SLOT];
    long[] sums = table;
    int at = home;
    while (sums[at + COUNT] != 0
        && ((sums[at + KEY] ^ key) | (sums[at + POST] ^ post) | (sums[at + SLOT] ^ slot)) != 0) {
      at = at + FIELDS == sums.length ? 0 : at + FIELDS;
    }
    used += sums[at + COUNT] == 0 ? 1 : 0;
    sums[at + KEY] = key;
    sums[at + POST] = post;
    sums[at + SLOT] = slot;
    sums[at + COUNT] += records[from + COUNT];
  }

  private void grow() {
    long[] old = table;
    table = new long[Math.multiplyExact(2, old.length)];
    used = 0;
    for (int at = 0; at < old.length; at += FIELDS) {
      if (old[at + COUNT] != 0) {
        add(old, at, home(old, at));
      }
    }
  }

  private void write(Counters.Subject subject, CellSink out, Pacer pacer) {
    addWaiting();
    Records sums = Records.withNonZero(table, FIELDS, COUNT);
    sums.sort(2, pacer);
    long[] counts = new long[subject.slots()];
    ByteWriter cell = new ByteWriter();
    for (int i = 0; i < sums.size(); i++) {
      long key = sums.get(i, KEY);
      long post = sums.get(i, POST);
      counts[(int) sums.get(i, SLOT)] = sums.get(i, COUNT);
      if (i + 1 == sums.size() || sums.get(i + 1, KEY) != key || sums.get(i + 1, POST) != post) {
        CounterCell.write(counts, cell.clear());
        out.add(key, post, cell.array(), 0, cell.size());
        Arrays.fill(counts, 0);
      }
    }
  }
}
