package feedshift.core.api;

import feedshift.core.event.Restrictions;
import feedshift.core.feed.BlockedRun;
import feedshift.runtime.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The call by which a gateway reads one user's mutes and blocks, from the shard of their feed. */
public final class RestrictionsApi {
  private RestrictionsApi() {}

  public static final Method<Query, Found> READ =
      Method.of(931, "restrictions", Query.class, Found.class).asStoreRead();

  /**
   * A store answers it as it does the reads of {@link StoreApi}.
   *
   * @param own the viewer's mutes, blocks and their ends that the cut lacks
   * @param others the users who may be on the other side of a block
   * @param list a stretch of one of the viewer's lists, if that is wanted
   */
  public record Query(
      long cut,
      int epoch,
      long viewer,
      List<StoreApi.OwnFollow> own,
      long[] others,
      @Nullable ListStretch list,
      @Nullable CutIdentity identity) {}

  /**
   * Up to {@code limit} of those whom the viewer mutes or blocks, from the start or an item on.
   *
   * @param blocked as a feed's stretch has them. A query with own events has none
   */
  public record ListStretch(
      Restrictions.Kind kind, ViewApi.@Nullable Item after, int limit, List<BlockedRun> blocked) {}

  /**
   * The answer, with the viewer's own events laid over it.
   *
   * @param mutes how many events have ever muted someone for the viewer
   * @param blocks how many have ever blocked someone for the viewer, or blocked the viewer
   * @param blocked those of the others who are on either side of a block now
   * @param steadyFrom no cut from this one to the query's has ended one of the viewer's blocks, on
   *     either side. It is 0 if that is not known
   */
  public record Found(
      long mutes, long blocks, long[] blocked, List<ViewApi.Item> items, long steadyFrom) {
    public static final Found NOTHING = new Found(0, 0, new long[0], List.of(), 0);
  }
}
