package feedshift.engine;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Collects places in the node's cache for {@link Touches}. The processor looks only a few hundred
 * instructions ahead, so the loop that touches them does nothing else.
 */
final class Lines {
  private final MemorySegment[] segments = new MemorySegment[Touches.BATCH];
  private final long[] places = new long[Touches.BATCH];
  private int size;

  void add(MemorySegment segment, long place) {
    segments[size] = segment;
    places[size++] = place;
    if (size == Touches.BATCH) {
      touch();
    }
  }

  void touch() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += segments[i].get(ValueLayout.JAVA_BYTE, places[i]);
    }
    Touches.keep(sum);
    size = 0;
  }
}
