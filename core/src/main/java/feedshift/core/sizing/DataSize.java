package feedshift.core.sizing;

import feedshift.core.config.Sharding;

/** How much one whole copy of a store holds of each kind of data, in any one unit. */
public record DataSize(double feeds, double content) {
  /**
   * The list store's live GiB for two billion feed entries, as {@code bench node} measures them.
   */
  public static final DataSize FULL_SCALE = new DataSize(47.2, 15.8);

  /** The same where feeds keep their restaurants' tags, since the gateways have no hot sets. */
  public static final DataSize FULL_SCALE_WITH_TAGS = new DataSize(53.1, 15.8);

  public static DataSize fullScale(boolean hasHotSets) {
    return hasHotSets ? FULL_SCALE : FULL_SCALE_WITH_TAGS;
  }

  /** Divides a total as the benchmark's data is divided. */
  public static DataSize usual(double total) {
    return FULL_SCALE.times(total / FULL_SCALE.total());
  }

  public double total() {
    return feeds + content;
  }

  public DataSize plus(DataSize other) {
    return new DataSize(feeds + other.feeds, content + other.content);
  }

  public DataSize times(double factor) {
    return new DataSize(feeds * factor, content * factor);
  }

  public double ofShard(Sharding sharding, int shard) {
    int withContent = sharding.isSplit() ? sharding.contentShards() : sharding.count();
    return (sharding.holdsFeeds(shard) ? feeds / sharding.feedShards() : 0)
        + (sharding.holdsContent(shard) ? content / withContent : 0);
  }
}
