package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.FeedKey;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node read its own live copies over its own socket before it serves its first shard, so that
 * a cutover meets compiled code. The answers go nowhere. It happens once, and for a bounded time.
 */
final class ReadRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(ReadRehearsal.class);

  /** Smaller clusters have no traffic that cold code could not take. */
  private static final int LEAST_POSTS = 10_000;

  private static final int SAMPLED_POSTS = 1024;

  /** The optimizing compiler takes a method after 5,000 calls. */
  private static final int PAGES = 7000;

  private static final int PAGES_AT_ONCE = 4;
  private static final int PAGE_ENTRIES = 51;

  /** Most pages are short, since they run the same code for a fifth of the cost. */
  private static final int SHORT_PAGE_ENTRIES = 9;

  private static final Duration LONGEST = Duration.ofSeconds(30);
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Role role;
  private final Copies copies;
  private final Throttle throttle;
  private List<SampledPost> posts = List.of();
  private boolean isWanted;
  private boolean isUnderWay;
  private long began;
  private int asked;
  private int answered;

  ReadRehearsal(StoreNode node, Copies copies, Throttle throttle) {
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    role = node.role();
    this.copies = copies;
    this.throttle = throttle;
    isWanted = host.gainsFromRehearsal();
    host.serve(
        StoreApi.SAMPLE,
        (_, _) ->
            CompletableFuture.supplyAsync(
                () -> new StoreApi.Sample(sample(false)), host.workers()));
  }

  /** Whether cutovers should wait for it. A busy node goes on rehearsing without that favour. */
  boolean holdsCutovers() {
    return isUnderWay && host.nanoTime() - began < LONGEST_HOLD.toNanos();
  }

  /** Begins when the first copy is readable, unless real reads have come first. */
  void beginIfDue() {
    if (!isWanted || copies.all().stream().allMatch(copy -> copy.window().isEmpty())) {
      return;
    }
    isWanted = false;
    isUnderWay = copies.all().stream().noneMatch(this::serves);
    if (isUnderWay) {
      began = host.nanoTime();
      loop.schedule(LONGEST, this::end);
      loop.offload(host.workers(), () -> sample(true), this::begin, _ -> end());
    }
  }

  private boolean serves(Copy copy) {
    List<Version> window = copy.window();
    return !window.isEmpty() && Role.servingIn(window.getLast().cut().epochs()[copy.shard]) == role;
  }

  private List<SampledPost> sample(boolean onlyOwnShards) {
    return IntStream.range(0, layout.shards())
        .mapToObj(copies::get)
        .filter(Objects::nonNull)
        .findFirst()
        .map(copy -> copy.reader.directory())
        .filter(directory -> directory.size() >= LEAST_POSTS)
        .map(directory ->
            directory.sample(
                SAMPLED_POSTS,
                author -> !onlyOwnShards || copies.get(layout.shardOf(author)) != null))
        .orElse(List.of());
  }

  private void begin(List<SampledPost> sampled) {
    posts = sampled;
    for (int i = 0; i < PAGES_AT_ONCE; i++) {
      nextPage();
    }
  }

  private void nextPage() {
    if (posts.isEmpty() || asked >= PAGES || copies.all().stream().anyMatch(this::serves)) {
      end();
    }
    if (isUnderWay) {
      SampledPost post = posts.get(asked++ % posts.size());
      int dice = loop.random().nextInt(16);
      FeedKind kind = dice == 0 ? FeedKind.RESTAURANT : dice == 1 ? FeedKind.POSTS : FeedKind.HOME;
      readFeed(post, kind, null);
    }
  }

  private void readFeed(SampledPost post, FeedKind kind, @Nullable FeedKey after) {
    long subject = kind == FeedKind.RESTAURANT ? post.restaurant() : post.author();
    int shard = layout.shardOf(subject);
    List<Version> window = windowOf(shard);
    if (window.isEmpty()) {
      loop.execute(this::nextPage);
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
            readFeed(post, kind, new FeedKey(entries[last], entries[last + 1], entries[last + 2]));
          } else {
            gather(post, cut, entries);
          }
        },
        _ -> nextPage());
  }

  private void gather(SampledPost own, Cut cut, long[] entries) {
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
          loop.schedule(Duration.ofNanos(rest), this::nextPage);
        },
        _ -> nextPage());
  }

  private boolean isReadable(long subject, Cut cut) {
    return Copy.indexOf(windowOf(layout.shardOf(subject)), cut.number()) >= 0;
  }

  private List<Version> windowOf(int shard) {
    Copy copy = copies.get(shard);
    return copy == null ? List.of() : copy.window();
  }

  private void end() {
    if (isUnderWay && asked > 0) {
      LOG.info(
          "rehearsed {} pages in {} ms",
          answered,
          TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - began));
    }
    isUnderWay = false;
  }
}
