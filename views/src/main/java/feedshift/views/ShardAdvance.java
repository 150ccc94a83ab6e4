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

/**
 * The second half of the derivation, which runs on a store node: it turns one shard's changes in a
 * range into the runs that take the shard from the range's start to its end. One cut and a whole
 * backfill go through the same code, and a backfill of any size fits its workspace.
 */
public final class ShardAdvance implements AutoCloseable {
  /**
   * The outcome.
   *
   * @param runs to be appended together. There is one, unless the workspace was too small for that
   */
  public record Result(List<Run> runs, ChangedFeeds changedFeeds) {}

  /** The page cache is taken to hold this many times a workspace. */
  private static final int WORKSPACES_IN_PAGE_CACHE = 8;

  private final Store store;
  private final Workspace space;
  private final boolean holdsFeeds;
  private final FeedAdvance feeds;
  private final PostBodies bodies = new PostBodies();
  private final CounterAdvance counters;
  private final List<Run> runs = new ArrayList<>();
  private long sliceBytes;

  /** Takes a store that stands at the range's start. */
  public ShardAdvance(
      Store store,
      Sharding sharding,
      int shard,
      StepPosts posts,
      FanOutLimits limits,
      Workspace space) {
    this.store = store;
    this.space = space;
    holdsFeeds = sharding.holdsFeeds(shard);
    feeds = new FeedAdvance(sharding, shard, posts, limits, space.part(2));
    counters = new CounterAdvance(sharding, space.part(4));
  }

  /** Adds one of the shard's slices of the range, in any order. Its bytes are not kept. */
  public void add(Slice slice) {
    sliceBytes += slice.length();
    feeds.add(slice);
    bodies.add(slice);
    counters.add(slice);
    if (space.part(2).isExceededBy(bodies.bytes())) {
      try (RunBuilder run = store.newRun(Long.MAX_VALUE, space.pacer())) {
        bodies.write(run.table(PostBodies.TABLE), space.pacer());
        runs.add(run.finish());
      }
    }
    space.pacer().step();
  }

  /** Builds the runs, which the caller appends. */
  public Result build() {
    long expectedBytes = sliceBytes + (holdsFeeds ? feeds.expectedBytes() : 0);
    long mostPostBytes =
        space.scratch() == null ? Long.MAX_VALUE : WORKSPACES_IN_PAGE_CACHE * space.memoryBytes();
    try (RunBuilder run = store.newRun(expectedBytes, space.pacer())) {
      ChangedFeeds changed =
          holdsFeeds ? feeds.write(store, run, mostPostBytes, runs::add) : ChangedFeeds.NONE;
      feeds.close();
      bodies.write(run.table(PostBodies.TABLE), space.pacer());
      counters.write(run);
      // The runs add up alike in any order. The largest goes lowest, where merges seldom reach.
      runs.addFirst(run.finish());
      Result result = new Result(List.copyOf(runs), changed);
      runs.clear();
      return result;
    }
  }

  @Override
  public void close() {
    runs.forEach(store::discard);
    feeds.close();
    counters.close();
  }
}
