package feedshift.views;

import feedshift.core.Sharding;
import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Store;
import feedshift.views.changes.Slice;
import feedshift.views.counters.CounterAdvance;
import feedshift.views.feeds.ChangedFeeds;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.feeds.FeedAdvance;
import feedshift.views.feeds.StepPosts;
import feedshift.views.posts.PostBodies;
import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The second half of the derivation, which runs on a store node: it turns one shard's changes in a
 * range into the runs that take the shard from the range's start to its end. One cut and a whole
 * backfill go through the same code, and a backfill of any size fits its workspace.
 *
 * @param store stands at the range's start
 */
public record ShardAdvance(
    Store store,
    Sharding sharding,
    int shard,
    StepPosts posts,
    FanOutLimits limits,
    Workspace space) {
  /**
   * The outcome.
   *
   * @param runs to be appended together. There is one, unless the workspace was too small for that
   */
  public record Result(List<Run> runs, ChangedFeeds changedFeeds) {}

  /** The shard's slices of the range, in any order. A slice is good only during its call. */
  public interface Slices {
    long bytes();

    void forEach(Consumer<Slice> visitor);
  }

  /** The page cache is taken to hold this many times a workspace. */
  private static final int WORKSPACES_IN_PAGE_CACHE = 8;

  /** Builds the runs, which the caller appends. If it fails, it leaves none behind. */
  public Result build(Slices slices) {
    List<Run> runs = new ArrayList<>();
    long feedBytes = sharding.holdsFeeds(shard) ? FeedAdvance.expectedBytes(posts, sharding) : 0;
    long expectedBytes = 2 * slices.bytes() + feedBytes;
    try (RunBuilder run = store.newRun(expectedBytes, space.pacer())) {
      ChangedFeeds changed = writeFeedsAndBodies(slices, run, runs);
      // In a pass of their own the counters have all the memory, and are mostly summed in it.
      try (CounterAdvance counters = new CounterAdvance(sharding, space)) {
        slices.forEach(slice -> {
          counters.add(slice);
          space.pacer().step();
        });
        counters.write(run);
      }
      // The runs add up alike in any order. The largest goes lowest, where merges seldom reach.
      runs.addFirst(run.finish());
      return new Result(runs, changed);
    } catch (RuntimeException e) {
      runs.forEach(store::discard);
      throw e;
    }
  }

  private ChangedFeeds writeFeedsAndBodies(Slices slices, RunBuilder run, List<Run> moreRuns) {
    PostBodies bodies = new PostBodies();
    long[] writtenBodyBytes = {0};
    try (FeedAdvance feeds = new FeedAdvance(sharding, shard, posts, limits, space.part(2))) {
      slices.forEach(slice -> {
        feeds.add(slice);
        bodies.add(slice);
        if (space.part(2).isExceededBy(bodies.bytes())) {
          writtenBodyBytes[0] += bodies.bytes();
          try (RunBuilder part = store.newRun(Long.MAX_VALUE, space.pacer())) {
            bodies.write(part.table(PostBodies.TABLE), space.pacer());
            moreRuns.add(part.finish());
          }
        }
        space.pacer().step();
      });
      long mostPostBytes =
          space.scratch() == null ? Long.MAX_VALUE : WORKSPACES_IN_PAGE_CACHE * space.memoryBytes();
      ChangedFeeds changed =
          sharding.holdsFeeds(shard)
              ? feeds.write(
                  store, run, writtenBodyBytes[0] + bodies.bytes(), mostPostBytes, moreRuns::add)
              : ChangedFeeds.NONE;
      bodies.write(run.table(PostBodies.TABLE), space.pacer());
      return changed;
    }
  }
}
