package feedshift.core.config;

import java.util.Locale;

/**
 * A set of tables that a cluster keeps only if it is asked to. See docs/views.md. Records and call
 * ids use the ordinals, so add only at the end.
 */
public enum View {
  /** Who likes each post now. */
  LIKES(Sharding.Kind.CONTENT),

  /** Who follows whom, and the totals of undeleted posts. */
  GRAPH(Sharding.Kind.FEEDS);

  private final Sharding.Kind placement;

  View(Sharding.Kind placement) {
    this.placement = placement;
  }

  /** The shard that has the view's rows of a user or a restaurant. */
  public int shardOf(long subject, Sharding sharding) {
    return placement == Sharding.Kind.FEEDS
        ? sharding.feedsOf(subject)
        : sharding.contentOf(subject);
  }

  /** Whether a shard has any of the view's rows. */
  public boolean isIn(int shard, Sharding sharding) {
    return placement == Sharding.Kind.FEEDS
        ? sharding.holdsFeeds(shard)
        : sharding.holdsContent(shard);
  }

  /** The name of its folder within a store node's. */
  public String folder() {
    return "view-" + this;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
