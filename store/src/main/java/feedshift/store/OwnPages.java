package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.FeedKey;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.StoreApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads pages from this node over its own socket, as a gateway would. The answers go nowhere. */
final class OwnPages {
  private static final int PAGE_ENTRIES = 51;

  /** Most pages are short, since they run the same code for a fifth of the cost. */
  private static final int SHORT_PAGE_ENTRIES = 9;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Copies copies;
  private final Throttle throttle;
  private int answered;

  OwnPages(StoreNode node, Copies copies, Throttle throttle) {
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    this.copies = copies;
    this.throttle = throttle;
  }

  int answered() {
    return answered;
  }

  /** Reads a feed of the post's author or restaurant, and rests as the throttle says. */
  void read(SampledPost post, Runnable then) {
    int dice = loop.random().nextInt(16);
    FeedKind kind = dice == 0 ? FeedKind.RESTAURANT : dice == 1 ? FeedKind.POSTS : FeedKind.HOME;
    readFeed(post, kind, null, then);
  }

  private void readFeed(SampledPost post, FeedKind kind, @Nullable FeedKey after, Runnable then) {
    long subject = kind == FeedKind.RESTAURANT ? post.restaurant() : post.author();
    int shard = layout.shardOf(subject);
    List<Version> window = windowOf(shard);
    if (window.isEmpty()) {
      loop.execute(then);
      return;
    }
    // Gateways ask at a cut that is a little older than the newest.
    Cut cut = window.get(Math.max(0, window.size() - 1 - loop.random().nextInt(4))).cut();
    int limit = loop.random().nextInt(8) == 0 ? PAGE_ENTRIES : SHORT_PAGE_ENTRIES;
    loop.call(
        host.node(),
        StoreApi.REHEARSE_FEED,
        new StoreApi.FeedQuery(cut.number(), cut.epochs()[shard], kind, subject, after, limit),
        CALL_TIMEOUT,
        row -> {
          long[] entries = row.entries();
          if (entries.length > 0 && loop.random().nextInt(10) == 0) {
            int last = entries.length - StoreApi.FeedRow.WIDTH;
            readFeed(
                post, kind, new FeedKey(entries[last], entries[last + 1], entries[last + 2]), then);
          } else {
            gather(post, cut, entries, then);
          }
        },
        _ -> then.run());
  }

  private void gather(SampledPost own, Cut cut, long[] entries, Runnable then) {
    List<SampledPost> page = new ArrayList<>(List.of(own));
    for (int at = 0; at < entries.length; at += StoreApi.FeedRow.WIDTH) {
      page.add(new SampledPost(entries[at + 2], entries[at + 1], entries[at + 3]));
    }
    LongArrayList keys = new LongArrayList();
    LongArrayList users = new LongArrayList();
    LongArrayList restaurants = new LongArrayList();
    for (SampledPost post : page) {
      if (isReadable(post.author(), cut)) {
        keys.add(post.author());
        keys.add(post.id());
        users.add(post.author());
      }
      if (isReadable(post.restaurant(), cut)) {
        restaurants.add(post.restaurant());
      }
    }
    boolean withBodies = loop.random().nextInt(4) > 0;
    long sent = host.nanoTime();
    loop.call(
        host.node(),
        StoreApi.REHEARSE_GATHER,
        new StoreApi.GatherQuery(
            cut.number(),
            cut.epochs(),
            keys.toLongArray(),
            withBodies,
            users.toLongArray(),
            restaurants.toLongArray()),
        CALL_TIMEOUT,
        _ -> {
          answered++;
          // A page is two calls, of about the same length.
          long rest = throttle.restAfter(2 * (host.nanoTime() - sent));
          loop.schedule(Duration.ofNanos(rest), then);
        },
        _ -> then.run());
  }

  private boolean isReadable(long subject, Cut cut) {
    return Copy.indexOf(windowOf(layout.shardOf(subject)), cut.number()) >= 0;
  }

  private List<Version> windowOf(int shard) {
    Copy copy = copies.get(shard);
    return copy == null ? List.of() : copy.window();
  }
}
