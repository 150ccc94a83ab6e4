package feedshift.store;

import feedshift.core.EventView;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.ByteReader;
import feedshift.views.changes.FollowChange;
import feedshift.views.changes.Slice;
import java.util.ArrayDeque;
import java.util.List;

/** Some of the posts that the node has applied lately, to rehearse reads on. Safe on any thread. */
final class PostSample {
  private static final int MOST_POSTS = 1024;
  private static final int POSTS_PER_SLICE = 4;

  /** Smaller clusters have no traffic that cold code could not take. */
  private static final long LEAST_BYTES = 2 << 20;

  private final ArrayDeque<SampledPost> posts = new ArrayDeque<>();
  private long bytes;

  synchronized void offer(List<byte[]> slices) {
    EventView event = new EventView();
    for (byte[] each : slices) {
      bytes += each.length;
      Slice slice = new Slice(each);
      ByteReader states = slice.read(Slice.Section.POST_STATES);
      FollowChange follow = new FollowChange();
      // A shard that holds only feeds has no posts, but its followers have feeds to read.
      if (!states.hasRemaining() && follow.next(slice.read(Slice.Section.FOLLOWS))) {
        posts.add(new SampledPost(follow.follower, follow.id, follow.followee));
      }
      for (int i = 0; i < POSTS_PER_SLICE && states.hasRemaining(); i++) {
        if (event.wrapNext(states).type().isPost()) {
          posts.add(new SampledPost(event.actor(), event.id(), event.subject()));
        }
      }
    }
    while (posts.size() > MOST_POSTS) {
      posts.remove();
    }
  }

  synchronized List<SampledPost> posts() {
    return bytes < LEAST_BYTES ? List.of() : List.copyOf(posts);
  }
}
