package feedshift.runtime;

import java.lang.foreign.MemorySegment;

/** A range of addresses outside the heap, of which only a part at the start takes memory. */
public interface Reservation extends AutoCloseable {
  /** The whole range. It starts as zeros, and all of it may be read until the close. */
  MemorySegment bytes();

  /** Sets how much of the range has memory. What is given back may read as zeros from then on. */
  void resize(long bytes);

  /** Nothing may be using the range any more. */
  @Override
  void close();
}
