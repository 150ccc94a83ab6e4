package feedshift.core.api;

import feedshift.runtime.Method;
import org.jspecify.annotations.Nullable;

/** The stores' read of comments. A post's comments lie in the shard of its body. */
public final class CommentsApi {
  private CommentsApi() {}

  /** All that a read needs of comments from one node. Their texts are gathered as posts are. */
  public static final Method<ReadQuery, Found> READ =
      Method.of(910, "read_comments", ReadQuery.class, Found.class).asStoreRead();

  /**
   * Asks about some posts at one cut.
   *
   * @param epochs the epoch of every shard, as the caller knows it for this cut
   * @param posts the author and id of each
   * @param stretch the part of the first post's comments to list, or null to count each post's
   */
  public record ReadQuery(
      long cut, int[] epochs, long[] posts, StoreApi.@Nullable Stretch stretch) {}

  /** Each post's number of undeleted comments, or else the stretch as {@code FeedEntries}. */
  public record Found(long[] counts, long[] entries) {}
}
