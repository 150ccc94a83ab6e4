package feedshift.views;

import feedshift.core.Counters;
import feedshift.engine.CellSink;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sums a range's counter changes, so that each subject costs one cell. */
final class CounterSums implements CounterChanges.Sink {
  private static final int KEY = 0;
  private static final int POST = 1;
  private static final int SLOT = 2;
  private static final int COUNT = 3;
  private static final int FIELDS = 4;

  /** Changes come slot by slot, and one slot's sums take few enough pages to be found quickly. */
  private final @Nullable Tally[] slots;

  private CounterSums(Counters.Subject subject) {
    slots = new Tally[subject.slots()];
  }

  static void write(Counters.Subject subject, ShardChanges changes, CellSink out) {
    CounterSums sums = new CounterSums(subject);
    changes.forEach(
        ShardChanges.Section.counting(subject), (_, in) -> CounterChanges.read(subject, in, sums));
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
    Tally tally = slots[slot];
    if (tally == null) {
      tally = new Tally();
      slots[slot] = tally;
    }
    tally.raise(key, post, times);
  }

  /** Empties the tallies one by one, so that their memory is free for the sort. */
  private Records drain() {
    long size = 0;
    for (Tally tally : slots) {
      size += tally == null ? 0 : tally.size();
    }
    Records sums = new Records(FIELDS, size);
    for (int slot = 0; slot < slots.length; slot++) {
      Tally tally = slots[slot];
      slots[slot] = null;
      if (tally != null) {
        int number = slot;
        tally.forEach((key, post, count) -> {
          int sum = sums.add(key, post);
          sums.set(sum, SLOT, number);
          sums.set(sum, COUNT, count);
        });
      }
    }
    return sums;
  }

  private void write(Counters.Subject subject, CellSink out, Pacer pacer) {
    Records sums = drain();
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
