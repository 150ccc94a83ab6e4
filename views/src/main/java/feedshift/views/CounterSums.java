package feedshift.views;

import feedshift.core.Counters;
import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import java.util.Arrays;

/** Sums a range's counter changes by subject, so that a hot post costs one cell. */
final class CounterSums {
  private static final long FREE = -1;

  private final Counters.Subject subject;
  private final int slots;
  private long[] keys = {};
  private int[] counts = {};
  private int used;

  private CounterSums(Counters.Subject subject, int capacity) {
    this.subject = subject;
    slots = subject.slots();
    resize(capacity);
  }

  static void write(Counters.Subject subject, ShardChanges changes, CellSink out) {
    ShardChanges.Section section = ShardChanges.Section.counting(subject);
    CounterSums sums =
        new CounterSums(
            subject, Integer.highestOneBit(Math.clamp(changes.bytes(section) / 3, 4, 1 << 14)));
    changes.forEach(section, (_, in) -> sums.addAll(in));
    sums.write(out, changes.pacer());
  }

  private void addAll(ByteReader in) {
    while (in.hasRemaining()) {
      if (used >= keys.length / 8 * 3) {
        resize(keys.length);
      }
      long key = in.getLong();
      int slot = in.getIndex(slots);
      counts[place(key, subject == Counters.Subject.POST ? in.getLong() : 0) * slots + slot]++;
    }
  }

  private int place(long key, long post) {
    int mask = keys.length / 2 - 1;
    for (int at = (int) Bytes.mix(key + 31 * Long.rotateLeft(post, 32)) & mask;
        ;
        at = (at + 1) & mask) {
      if (keys[2 * at] == FREE) {
        keys[2 * at] = key;
        keys[2 * at + 1] = post;
        used++;
        return at;
      }
      if (keys[2 * at] == key && keys[2 * at + 1] == post) {
        return at;
      }
    }
  }

  private void resize(int capacity) {
    long[] oldKeys = keys;
    int[] oldCounts = counts;
    keys = new long[2 * capacity];
    Arrays.fill(keys, FREE);
    counts = new int[capacity * slots];
    used = 0;
    for (int at = 0; at < oldKeys.length / 2; at++) {
      if (oldKeys[2 * at] != FREE) {
        System.arraycopy(
            oldCounts,
            at * slots,
            counts,
            place(oldKeys[2 * at], oldKeys[2 * at + 1]) * slots,
            slots);
      }
    }
  }

  private void write(CellSink out, Pacer pacer) {
    Records sorted = new Records(3, used);
    for (int at = 0; at < keys.length / 2; at++) {
      if (keys[2 * at] != FREE) {
        sorted.set(sorted.add(keys[2 * at], keys[2 * at + 1]), 2, at);
      }
    }
    sorted.sort(2, pacer);
    ByteWriter cell = new ByteWriter();
    for (int i = 0; i < sorted.size(); i++) {
      CounterCell.write(counts, (int) sorted.get(i, 2) * slots, slots, cell.clear());
      out.add(sorted.get(i, 0), sorted.get(i, 1), cell.array(), 0, cell.size());
    }
  }
}
