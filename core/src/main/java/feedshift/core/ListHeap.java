package feedshift.core;

/**
 * How much of a list node's heap its data may take. The rest is a reserve for writes on their way,
 * for a rebuild and for the collector.
 */
public final class ListHeap {
  /** The fullness at which only the reserve is left. */
  public static final double FULL = 0.7;

  /** Once its shards have moved, a node's copies still grow until they are freed. */
  public static final double FULL_ONCE_MOVED = 0.75;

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

  /** The data at {@link #FULL_ONCE_MOVED}, past which no node is meant to grow. */
  public static long mostDataBytes(long heapBytes) {
    return heapBytes - (long) (reserve(heapBytes) * (1 - FULL_ONCE_MOVED) / (1 - FULL));
  }

  private static double reserve(long heapBytes) {
    double least = Math.min((double) LEAST_RESERVED_BYTES, MOST_RESERVED_SHARE * heapBytes);
    return Math.clamp((1 - FULL) * heapBytes, least, (double) MOST_RESERVED_BYTES);
  }
}
