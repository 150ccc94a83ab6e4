package feedshift.core.config;

/**
 * Which shard holds what. Where one node holds a whole copy, every shard holds both {@link Kind}s
 * of data. A larger cluster is <em>split</em>: its last few shards hold all the content, so that a
 * page, whose entries have many authors, gathers from few nodes however widely the feeds are
 * spread.
 *
 * @param count all shards
 * @param contentShards how many of them hold only content, or 0 if the cluster is not split
 */
public record Sharding(int count, int contentShards) {
  /** A page makes at most one call for each content shard, and one for its feed. */
  public static final int MOST_CONTENT_SHARDS = 16;

  public static final int MOST_SHARDS = 4096;

  /** The two kinds of data, which are derived from the log independently. */
  public enum Kind {
    /** Home, user and restaurant feeds, and follows. */
    FEEDS,
    /** Post bodies, counters and ratings. */
    CONTENT;

    @Override
    public String toString() {
      return this == FEEDS ? "feeds" : "content";
    }
  }

  public static Sharding unsplit(int count) {
    return new Sharding(count, 0);
  }

  public boolean isSplit() {
    return contentShards > 0;
  }

  /** How many shards hold feeds. They are numbered from 0. */
  public int feedShards() {
    return count - contentShards;
  }

  /** The shard with a user's or restaurant's feeds, and with the follows that feed them. */
  public int feedsOf(long subject) {
    return Layout.bucket(subject, feedShards());
  }

  /** The shard with a user's or restaurant's counters, and with the user's posts and theirs. */
  public int contentOf(long subject) {
    return isSplit() ? feedShards() + Layout.bucket(subject, contentShards) : feedsOf(subject);
  }

  public boolean holdsFeeds(int shard) {
    return shard < feedShards();
  }

  public boolean holdsContent(int shard) {
    return !isSplit() || !holdsFeeds(shard);
  }

  /** The kind by which a shard is placed. One that holds both kinds is placed like feeds. */
  public Kind kindOf(int shard) {
    return holdsFeeds(shard) ? Kind.FEEDS : Kind.CONTENT;
  }
}
