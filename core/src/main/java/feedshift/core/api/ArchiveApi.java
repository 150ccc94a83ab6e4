package feedshift.core.api;

import feedshift.runtime.Method;

/** The calls by which a cluster comes to own its archives. See docs/archive.md. */
public final class ArchiveApi {
  private ArchiveApi() {}

  /** Gives a log node an operator's word that no other cluster needs its data center's archive. */
  public static final Method<Method.None, Claimed> CLAIM =
      Method.of(243, "claim_archive", Method.None.class, Claimed.class);

  /** The log nodes of the data center that have yet to get the new key. */
  public record Claimed(int[] silentNodes) {}

  /** Two log nodes tell each other the keys that they hold. */
  public static final Method<Keys, Keys> SHARE_KEYS =
      Method.of(242, "share_archive_keys", Keys.class, Keys.class);

  /**
   * The newest key of each data center's archive that a log node holds.
   *
   * @param isOfNewCluster whether the node has started with {@code --new-cluster} and no log
   */
  public record Keys(OwnerKey east, OwnerKey west, boolean isOfNewCluster) {}

  /** Each claim draws a key, with a higher generation than any that its node knows of. */
  public record OwnerKey(long generation, long random) {
    public static final OwnerKey NONE = new OwnerKey(0, 0);

    /** All nodes choose the same of two keys, even if those were drawn at the same time. */
    public OwnerKey orNewer(OwnerKey other) {
      return generation > other.generation
              || (generation == other.generation && random > other.random)
          ? this
          : other;
    }
  }
}
