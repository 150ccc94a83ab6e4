package feedshift.store;

/**
 * The heap that a step may fill while it turns its range into runs. Posts take several times their
 * own bytes, so a log of little else fills it long before any of the {@link Spool}'s other limits.
 *
 * @param share the part of all shards that the step advances
 * @param builders how many of them it builds at once
 */
record SortingRoom(long bytes, double share, int builders) {
  /** In the directory's indexes, and in the sort by author. */
  private static final int BYTES_PER_POST = 58;

  /** In the list for its restaurant's shard. */
  private static final int BYTES_PER_OWN_POST = 24;

  /** While its shard is built, if it ties with many others. */
  private static final int BYTES_PER_BUILT_POST = 82;

  /**
   * Whether a range would not fit.
   *
   * @param spooledBytes its changes that stay in memory
   * @param largestPart the part of its changes that belongs to its largest shard
   */
  boolean isExceededBy(long spooledBytes, long posts, double largestPart) {
    double builtAtOnce = Math.min(1, largestPart * builders);
    double perPost =
        BYTES_PER_POST + share * (BYTES_PER_OWN_POST + builtAtOnce * BYTES_PER_BUILT_POST);
    return spooledBytes + posts * perPost > bytes;
  }
}
