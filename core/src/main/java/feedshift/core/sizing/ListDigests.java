package feedshift.core.sizing;

/** How many shards a list node digests at once. */
public final class ListDigests {
  private ListDigests() {}

  /**
   * Over half of its cores stay with reads and live steps. Two digests made reads fail on busy
   * nodes of four cores.
   */
  public static int atOnce(int cores) {
    return Math.max(1, (cores - 1) / 2);
  }
}
