package feedshift.core.api;

import feedshift.runtime.Method;
import org.jspecify.annotations.Nullable;

/** The stores' read of comments. A post's comments are listed in the shard of its body. */
public final class CommentsApi {
  private CommentsApi() {}

  /** All that a read needs of comments from one node. Their texts are gathered as posts are. */
  public static final Method<Query, Found> READ =
      Method.of(933, "comments", Query.class, Found.class).asStoreRead();

  /**
   * A store answers it as it does the reads of {@link StoreApi}.
   *
   * @param epochs the epoch of every shard, as the caller knows it for this cut
   * @param posts the author and id of each post or comment that is asked about
   * @param stretch the part of the first one's comments to list, or null to count those of each
   */
  public record Query(
      long cut,
      int[] epochs,
      long[] posts,
      StoreApi.@Nullable Stretch stretch,
      @Nullable CutIdentity identity) {}

  /** Each post's number of shown comments, or else the stretch as {@code FeedEntries}. */
  public record Found(long[] counts, long[] entries) {}
}
