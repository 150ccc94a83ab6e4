package feedshift.core.sizing;

/** How many shards a list node digests at once. */
public final class ListDigests {
  private ListDigests() {}

  /** Half of its cores stay with reads and live steps. */
  public static int atOnce(int cores) {
    return Math.max(1, cores / 2);
  }
}
