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

  /** The lower, the sooner it gets room. It is the last once a merge has replaced the file. */
  int rank;

  final Filler filler;
  final Reservation memory;
  final MemorySegment bytes;

  /** It is 0 once a merge has replaced the file. */
  int weight;

  /** The memory that it takes, which is more than it holds while it is filled. */
  long taken;

  boolean isNew = true;

  volatile long held;

  private final NodeCache cache;

  /** The least that is of use, and then the ends of stretches that are less and less so. */
  private final long[] marks;

  CachePart(NodeCache cache, Reservation memory, int rank, long[] marks, Filler filler) {
    this.cache = cache;
    this.memory = memory;
    this.rank = rank;
    this.marks = marks;
    this.filler = filler;
    size = marks[marks.length - 1];
    bytes = memory.bytes();
  }

  /** Its share of a cache that holds all parts below a rank, and a fraction of those at it. */
  long shareAt(double level) {
    double at = (level - rank) * (marks.length - 1);
    if (at <= 0 || at >= marks.length - 1) {
      return at <= 0 ? 0 : size;
    }
    int mark = (int) at;
    return marks[mark] + (long) ((at - mark) * (marks[mark + 1] - marks[mark]));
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
