package feedshift.core.sizing;

/**
 * The disk that a row node needs for a move, from the list copies' bytes. See journal/move-disk.md.
 */
public final class RowFootprint {
  /**
   * For feeds with random ids, which pack worst, since a node may hold nothing else. See
   * journal/row-bytes.md.
   */
  private static final double COPY_PER_LIST_BYTE = 0.8;

  /** Sorts free their scratch space as they are read, so little of it lies beside the copies. */
  private static final double BUILD_OVER_COPY = 1.15;

  /** Every node sorts the headers of all posts, however few shards it builds. */
  private static final double HEADERS_PER_LIST_BYTE = 0.015;

  private RowFootprint() {}

  /** What data that takes so much on the row store would take on the list store. */
  public static DataSize asListCopies(DataSize onRows) {
    return onRows.times(1 / COPY_PER_LIST_BYTE);
  }

  /**
   * The most that it holds: in the build, or at the move's end.
   *
   * @param ownBytes the list copies of the shards that it builds
   * @param allBytes the list copies of all shards
   * @param growth how many times as large they are at the move's end
   */
  public static double peakBytes(double ownBytes, double allBytes, double growth) {
    double copies = COPY_PER_LIST_BYTE * ownBytes;
    return Math.max(BUILD_OVER_COPY * copies + HEADERS_PER_LIST_BYTE * allBytes, growth * copies);
  }
}
