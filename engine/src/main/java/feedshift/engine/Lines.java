package feedshift.engine;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Collects places outside the heap for {@link Touches}. The processor looks only a few hundred
 * instructions ahead, so the loop that touches them does nothing else.
 */
public final class Lines {
  /** Reading through it takes no check of bounds or of an owner, and so a quarter of the code. */
  @SuppressWarnings("restricted")
  public static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private final long[] addresses = new long[2 * Touches.BATCH];
  private int size;

  /** The address must stay mapped until the next {@link #touch}. */
  public void add(long address) {
    addresses[size++] = address;
    if (size == addresses.length) {
      touch();
    }
  }

  public void touch() {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += ALL.get(ValueLayout.JAVA_BYTE, addresses[i]);
    }
    Touches.keep(sum);
    size = 0;
  }
}
