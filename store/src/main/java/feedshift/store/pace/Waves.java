package feedshift.store.pace;

/** Decides how many of a node's shards are built or digested at once. */
public final class Waves {
  /** A task waits for the disk a quarter of its time, and a last few would leave cores idle. */
  public static final int MOST_PER_CORE = 2;

  private Waves() {}

  /**
   * For a machine that answers no reads: the fewest waves, of equal size, so that every core is
   * busy until the end. See journal/move-without-idle-cores.md.
   */
  public static int onIdleMachine(int shards, int cores) {
    return Math.ceilDiv(shards, Math.ceilDiv(shards, MOST_PER_CORE * cores));
  }
}
