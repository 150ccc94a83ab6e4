package feedshift.views;

import feedshift.core.Counters;
import feedshift.core.EventView;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.PostState;
import feedshift.engine.CellSink;
import feedshift.engine.Run;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The second half of the derivation, which runs on a store node: it turns one shard's changes in a
 * range into the run that takes the shard from the range's start to its end. One cut and a whole
 * backfill go through the same code.
 */
public final class ShardAdvance {
  /**
   * The outcome.
   *
   * @param runs to be appended together
   * @param changedFeeds for each {@link FeedKind}, the sorted subjects whose feed changed, or null
   *     if they are too many to list
   */
  public record Result(List<Run> runs, long[] @Nullable [] changedFeeds) {}

  private final Tables tables;
  private final PostChanges posts;
  private final int shard;
  private final ShardChanges changes;
  private final Pacer pacer;
  private final long[] @Nullable [] changedFeeds = new long[FeedKind.values().length][];

  /** Takes the shard's slices of every {@link ChangeSet} in the range. */
  public ShardAdvance(
      Tables tables, PostChanges posts, int shard, List<byte[]> slices, Pacer pacer) {
    this.tables = tables;
    this.posts = posts;
    this.shard = shard;
    this.pacer = pacer;
    changes = new ShardChanges(slices, pacer);
  }

  /**
   * Builds the runs for a store that stands at the range's start. The caller appends them.
   *
   * @param setsOldPostsApart whether the older half of the posts get a run of their own, below the
   *     other. They are keyed by author, so only then can those that pages show be cached alone
   */
  public Result build(Store store, boolean setsOldPostsApart) {
    FollowChanges follows = new FollowChanges(changes);
    FanOut fanOut = new FanOut(posts, follows, pacer);
    if (!posts.isFromStart) {
      try (Snapshot before = store.pin(store.version())) {
        fanOut.joinStored(Objects.requireNonNull(before), tables.follows(), store.bytes());
      }
    }
    fanOut.joinChanged();
    Records ownPosts = new Records(2, 0);
    for (int i = 0; i < posts.authors.size(); i++) {
      long author = posts.authors.get(i, 0);
      if (Layout.bucket(author, posts.shardCount()) == shard) {
        ownPosts.add(author, posts.authors.get(i, 1));
        // Authors see their own posts in their home feed.
        fanOut.deliver(author, posts.authors.get(i, 1));
      }
    }
    long bytes = expectedBytes(fanOut.deliveries);
    try (RunBuilder run = store.newRun(bytes, pacer);
        RunBuilder old = setsOldPostsApart ? store.newRun(bytes, pacer) : null) {
      writeFeeds(run, FeedKind.HOME, fanOut.deliveries, fanOut);
      writeFeeds(run, FeedKind.POSTS, ownPosts, fanOut);
      writeFeeds(
          run, FeedKind.RESTAURANT, posts.takeRestaurants(shard), (key, into) -> into.add(key));
      follows.write(run.table(tables.follows()));
      CellSink states = run.table(tables.posts());
      writePostStates(old == null ? states : splitByAge(old.table(tables.posts()), states));
      for (Counters.Subject subject : Counters.Subject.values()) {
        CounterSums.write(subject, changes, run.table(tables.counters(subject)));
      }
      return new Result(
          old == null ? List.of(run.finish()) : List.of(old.finish(), run.finish()), changedFeeds);
    }
  }

  private long expectedBytes(Records deliveries) {
    long bytes = changes.slices().stream().mapToLong(slice -> slice.length).sum();
    for (int i = 0; i < deliveries.size(); i++) {
      bytes += (long) Integer.BYTES * Span.length(deliveries.get(i, 1));
    }
    return bytes;
  }

  private void writeFeeds(
      RunBuilder run, FeedKind kind, Records deliveries, FeedWriter.Expander expander) {
    changedFeeds[kind.ordinal()] =
        new FeedWriter(posts.directory, run.table(tables.feed(kind)), pacer)
            .write(deliveries, expander);
  }

  private CellSink splitByAge(CellSink older, CellSink newer) {
    int middle = posts.medianStep();
    EventView first = new EventView();
    ByteReader in = new ByteReader();
    return (author, id, state, offset, length) -> {
      long time = first.wrapNext(in.wrap(state, offset, length)).time();
      (SortKey.step(time) < middle ? older : newer).add(author, id, state, offset, length);
    };
  }

  private void writePostStates(CellSink out) {
    Records events = new Records(3, 0);
    EventView event = new EventView();
    changes.forEach(
        ShardChanges.Section.POST_STATES,
        (slice, in) -> {
          while (in.hasRemaining()) {
            long where = (long) slice << 32 | in.position();
            event.wrapNext(in);
            events.set(events.add(event.actor(), PostState.postId(event)), 2, where);
          }
        });
    events.sort(2, pacer);
    ByteWriter state = new ByteWriter();
    ByteReader in = new ByteReader();
    for (int i = 0; i < events.size(); i++) {
      byte[] slice = changes.slices().get((int) (events.get(i, 2) >>> 32));
      int start = (int) events.get(i, 2);
      in.wrap(slice, start, slice.length - start).skip(in.getSize());
      if (state.size() == 0) {
        state.put(slice, start, in.position() - start);
      } else {
        PostState.merge(
            new ByteReader(state.toArray()),
            in.wrap(slice, start, in.position() - start),
            state.clear());
      }
      if (i + 1 == events.size()
          || events.get(i + 1, 0) != events.get(i, 0)
          || events.get(i + 1, 1) != events.get(i, 1)) {
        out.add(events.get(i, 0), events.get(i, 1), state.array(), 0, state.size());
        state.clear();
      }
    }
  }
}
