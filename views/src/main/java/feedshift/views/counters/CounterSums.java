package feedshift.views.counters;

import feedshift.core.Counters;
import feedshift.views.changes.CounterChanges;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Sums the changes to one kind of subject's counters, so that each subject costs one cell. */
final class CounterSums implements CounterChanges.Sink, AutoCloseable {
  private static final int POST = 1;
  private static final int SLOT = 2;
  private static final int COUNT = 3;

  /** Receives one subject's sums. The array is good until it returns. */
  @FunctionalInterface
  interface Visitor {
    void visit(long key, long post, long[] counts);
  }

  private final RecordSorter sums;

  /** Changes come slot by slot, and one slot's sums take few enough pages to be found quickly. */
  private final @Nullable Tally[] slots;

  CounterSums(Counters.Subject subject, Workspace space) {
    sums = new RecordSorter(4, 2, space);
    slots = new Tally[subject.slots()];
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

  /** The memory that the sums in the making take. */
  long bytes() {
    long bytes = 0;
    for (Tally tally : slots) {
      bytes += tally == null ? 0 : tally.bytes();
    }
    return bytes;
  }

  /** Hands the sums so far to the sorter, and frees their memory. */
  void drain() {
    for (int slot = 0; slot < slots.length; slot++) {
      Tally tally = slots[slot];
      slots[slot] = null;
      if (tally != null) {
        int number = slot;
        tally.forEach(
            (key, post, count) -> sums.add(key, post).set(SLOT, number).set(COUNT, count));
      }
    }
  }

  /** Visits the subjects in order, once. */
  void forEach(Visitor visitor) {
    drain();
    long[] counts = new long[slots.length];
    for (RecordCursor sorted = sums.sorted(); sorted.hasRecord(); Arrays.fill(counts, 0)) {
      long key = sorted.get(0);
      long post = sorted.get(POST);
      for (; sorted.isAt(key) && sorted.get(POST) == post; sorted.advance()) {
        counts[(int) sorted.get(SLOT)] += sorted.get(COUNT);
      }
      visitor.visit(key, post, counts);
    }
    close();
  }

  @Override
  public void close() {
    sums.close();
  }
}
