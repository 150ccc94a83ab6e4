package feedshift.core;

/**
 * How much of a list node's heap its data may take. The rest is a reserve for writes on their way,
 * for a rebuild and for the collector.
 */
public final class ListHeap {
  /**
   * The limit. Past it, only writes that delete are taken, and no copy is kept that serves nothing.
   */
  public static final double FULL = 0.7;

  /** Deletes can take memory too, as when they name posts that have not arrived. */
  public static final double OVERFULL = 0.78;

  /** A node applies nothing that would take it past this. */
  public static final double CEILING = 0.82;

  /** Writes on their way take as much in a small heap as in a large one. */
  private static final long LEAST_RESERVED_BYTES = 256L << 20;

  private static final double MOST_RESERVED_SHARE = 0.45;
  private static final long MOST_RESERVED_BYTES = 2560L << 20;

  private ListHeap() {}

  /**
   * The data's share of the heap, stretched so that it is {@link #FULL} where the reserve begins
   * and 1 where it ends.
   */
  public static double fullness(long dataBytes, long heapBytes) {
    double reserve = reserve(heapBytes);
    double room = heapBytes - reserve;
    return dataBytes <= room
        ? FULL * dataBytes / room
        : FULL + (1 - FULL) * (dataBytes - room) / reserve;
  }

  /** The inverse of {@link #fullness}. */
  public static long bytesAt(double fullness, long heapBytes) {
    double reserve = reserve(heapBytes);
    double room = heapBytes - reserve;
    return (long)
        (fullness <= FULL
            ? room * fullness / FULL
            : room + reserve * (fullness - FULL) / (1 - FULL));
  }

  private static double reserve(long heapBytes) {
    double least = Math.min((double) LEAST_RESERVED_BYTES, MOST_RESERVED_SHARE * heapBytes);
    return Math.clamp((1 - FULL) * heapBytes, least, (double) MOST_RESERVED_BYTES);
  }
}
