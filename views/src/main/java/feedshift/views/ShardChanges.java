package feedshift.views;

import feedshift.core.config.Sharding;
import feedshift.views.accounts.CloseAdvance;
import feedshift.views.changes.Slice;
import feedshift.views.comments.CommentAdvance;
import feedshift.views.counters.CounterAdvance;
import feedshift.views.feeds.FeedChanges;
import feedshift.views.feeds.TakedownCount;
import feedshift.views.posts.PostBodies;
import feedshift.views.restrictions.RestrictionAdvance;
import feedshift.views.sort.SecondThread;
import feedshift.views.sort.Workspace;
import org.jspecify.annotations.Nullable;

/**
 * The first pass of a {@link ShardAdvance}, which sorts a shard's slices into runs. It needs
 * neither the range's posts nor the store, so it can begin before the whole range is here. One
 * thread at a time may use it.
 */
public final class ShardChanges implements AutoCloseable {
  final FeedChanges feeds;
  final PostBodies bodies;
  final CounterAdvance counters;
  final RestrictionAdvance restrictions;
  final CommentAdvance comments;
  final CloseAdvance closes;
  final TakedownCount takedowns = new TakedownCount();
  private final boolean hasFeeds;

  public ShardChanges(Sharding sharding, int shard, Workspace space) {
    this(sharding, shard, space, null);
  }

  /** A second thread, if there is one, takes most of the counters' work, in the build too. */
  public ShardChanges(
      Sharding sharding, int shard, Workspace space, @Nullable SecondThread second) {
    hasFeeds = sharding.holdsFeeds(shard);
    feeds = new FeedChanges(sharding, space.part(2));
    restrictions = new RestrictionAdvance(space.part(8));
    bodies = new PostBodies(space.part(4));
    comments = new CommentAdvance(space.part(8));
    closes = new CloseAdvance(space.part(16));
    counters = new CounterAdvance(sharding, space.part(hasFeeds ? 2 : 1), second);
  }

  /** Takes the slices in any order. */
  public void add(Slice slice) {
    if (hasFeeds) {
      feeds.add(slice);
      restrictions.add(slice);
      takedowns.add(slice);
    }
    bodies.add(slice);
    comments.add(slice);
    closes.add(slice);
    counters.add(slice);
  }

  @Override
  public void close() {
    feeds.close();
    restrictions.close();
    bodies.close();
    comments.close();
    closes.close();
    counters.close();
  }
}
