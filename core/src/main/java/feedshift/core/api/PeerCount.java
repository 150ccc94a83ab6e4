package feedshift.core.api;

/**
 * What the top bits of {@link DcState#version} say about the other data center. Every release
 * stores the version and passes it on, and none of these changes makes it fall.
 */
public final class PeerCount {
  private static final long REFILL_MARK = 1L << 40;
  private static final long ONE_CHANGE = 2 * REFILL_MARK;

  private PeerCount() {}

  /** How often the peer has been replaced or abandoned. */
  public static long of(long version) {
    return version / ONE_CHANGE;
  }

  public static long raised(long version) {
    return (version & ~REFILL_MARK) + ONE_CHANGE;
  }

  /** Whether the refill that made the present peer is on record. */
  public static boolean hasItsRefill(long version) {
    return (version & REFILL_MARK) != 0;
  }

  public static long withItsRefill(long version) {
    return version | REFILL_MARK;
  }
}
