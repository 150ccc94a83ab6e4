package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.FeedEntries;
import feedshift.core.FeedKey;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.RestaurantTag;
import feedshift.core.Sharding;
import feedshift.core.StoreApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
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
    int shard = layout.sharding().feedsOf(subject);
    List<Version> window = windowOf(shard);
    if (window.isEmpty()) {
      List<Version> content = windowOf(layout.sharding().contentOf(post.author()));
      if (content.isEmpty()) {
        loop.execute(then);
      } else {
        gather(post, content.getLast().cut(), new long[0], then);
      }
      return;
    }
    // Gateways ask at a cut that is a little older than the newest.
    Cut cut = window.get(Math.max(0, window.size() - 1 - loop.random().nextInt(4))).cut();
    int limit = loop.random().nextInt(8) == 0 ? PAGE_ENTRIES : SHORT_PAGE_ENTRIES;
    loop.call(
        host.node(),
        StoreApi.REHEARSE_FEED,
        new StoreApi.FeedQuery(
            cut.number(),
            cut.epochs()[shard],
            kind,
            subject,
            new StoreApi.Stretch(after, limit),
            List.of()),
        CALL_TIMEOUT,
        row -> {
          long[] entries = row.entries();
          if (entries.length > 0 && loop.random().nextInt(10) == 0) {
            readFeed(post, kind, FeedEntries.key(entries, FeedEntries.count(entries) - 1), then);
          } else {
            gather(post, cut, entries, then);
          }
        },
        _ -> then.run());
  }

  private void gather(SampledPost own, Cut cut, long[] entries, Runnable then) {
    Sharding sharding = layout.sharding();
    long[] ownEntry = new long[FeedEntries.WIDTH];
    FeedEntries.set(
        ownEntry, 0, 0, own.id(), own.author(), RestaurantTag.of(own.restaurant(), sharding));
    long[] page = FeedEntries.merge(entries, ownEntry, PAGE_ENTRIES);
    LongArrayList keys = new LongArrayList();
    LongArrayList users = new LongArrayList();
    IntArrayList tags = new IntArrayList();
    for (int i = 0; i < FeedEntries.count(page); i++) {
      FeedKey post = FeedEntries.key(page, i);
      if (isReadable(sharding.contentOf(post.author()), cut)) {
        keys.add(post.author());
        keys.add(post.id());
        users.add(post.author());
      }
      if (isReadable(RestaurantTag.shardOf(FeedEntries.tag(page, i), sharding), cut)) {
        tags.add(FeedEntries.tag(page, i));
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
            new long[0],
            tags.toIntArray(),
            StoreApi.GatherQuery.MAX_BODY_BYTES),
        CALL_TIMEOUT,
        _ -> {
          answered++;
          // A page is two calls, of about the same length.
          long rest = throttle.restAfter(2 * (host.nanoTime() - sent));
          loop.schedule(Duration.ofNanos(rest), then);
        },
        _ -> then.run());
  }

  private boolean isReadable(int shard, Cut cut) {
    return Copy.indexOf(windowOf(shard), cut.number()) >= 0;
  }

  private List<Version> windowOf(int shard) {
    Copy copy = copies.get(shard);
    return copy == null ? List.of() : copy.window();
  }
}
