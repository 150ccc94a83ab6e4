package feedshift.engine;

import feedshift.runtime.Pacer;
import feedshift.runtime.Reservation;
import java.lang.foreign.MemorySegment;

/**
 * Bytes that are derived from a file, and so never change. The {@link NodeCache} holds as much of
 * their start as it has room for.
 *
 * <p>Readers take no lock. They take a {@link #stamp}, check that the part {@link #holds} a range,
 * read it, and use what they read only if the stamp {@link #isValid}. A range that was given up
 * meanwhile reads as zeros.
 */
final class CachePart {
  /** Makes a part's content. */
  @FunctionalInterface
  interface Filler {
    /** Writes all that ends after {@code from}, and not after {@code to}. */
    void fill(MemorySegment bytes, long from, long to, Pacer pacer);
  }

  final long size;

  /** Less than this is of no use. */
  final long least;

  final Filler filler;
  final Reservation memory;
  final MemorySegment bytes;

  /** It is 0 once a merge has replaced the file. */
  int weight;

  /** The memory that it takes, which is more than it holds while it is filled. */
  long taken;

  volatile long held;

  private final NodeCache cache;

  CachePart(NodeCache cache, Reservation memory, long size, long least, int weight, Filler filler) {
    this.cache = cache;
    this.memory = memory;
    this.size = size;
    this.least = least;
    this.weight = weight;
    this.filler = filler;
    bytes = memory.bytes();
  }

  long stamp() {
    return cache.stamp();
  }

  /** Whether all the bytes before {@code end} are here. */
  boolean holds(long end) {
    return end <= held;
  }

  boolean isValid(long stamp) {
    return cache.isValid(stamp);
  }
}
