package feedshift.harness;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Counters for a chosen few of many numbered subjects. Any thread may add to them. */
final class Tallies {
  private final long[] chosen;
  private final int[] chosenBefore;
  private final int firstCounter;
  private final int width;
  private final AtomicIntegerArray values;

  /** Takes counters that are neighbours in their order. */
  Tallies(BitSet subjects, List<Counter> counters) {
    chosen = subjects.toLongArray();
    chosenBefore = new int[chosen.length + 1];
    for (int word = 0; word < chosen.length; word++) {
      chosenBefore[word + 1] = chosenBefore[word] + Long.bitCount(chosen[word]);
    }
    firstCounter = counters.getFirst().ordinal();
    width = counters.size();
    values = new AtomicIntegerArray(chosenBefore[chosen.length] * width);
  }

  /** Ignores a subject that was not chosen. */
  void add(int subject, Counter counter) {
    if (subject / 64 < chosen.length && (chosen[subject / 64] >>> subject & 1) != 0) {
      values.incrementAndGet(slot(subject, counter));
    }
  }

  int get(int subject, Counter counter) {
    return values.get(slot(subject, counter));
  }

  private int slot(int subject, Counter counter) {
    int rank =
        chosenBefore[subject / 64] + Long.bitCount(chosen[subject / 64] & (1L << subject) - 1);
    return rank * width + counter.ordinal() - firstCounter;
  }
}
