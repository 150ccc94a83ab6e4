package feedshift.engine;

/**
 * Java has no prefetch instruction, but the processor overlaps the cache misses of a tight loop of
 * independent reads. So code that is about to visit scattered places first <em>touches</em> a batch
 * of them, and hands the sum of what it read to {@link #keep}. A touch never changes an answer.
 */
public final class Touches {
  /** Enough to keep the memory busy, and few enough to stay in the first-level cache. */
  public static final int BATCH = 64;

  public static final int LINE_BYTES = 64;

  /** The processor reads on by itself in a longer value. */
  static final int MOST_BYTES = 768;

  private static final long UNLIKELY = 0x5851f42d4c957f2dL;

  @SuppressWarnings({"UnusedVariable", "NonFinalStaticField"}) // written only to be a use
  private static long kept;

  private Touches() {}

  /** Stops the compiler from dropping the reads, without a write that threads would share. */
  public static void keep(long sum) {
    if (sum == UNLIKELY) {
      kept = sum;
    }
  }
}
