package feedshift.store;

import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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

  private static final Duration LONGEST = Duration.ofSeconds(30);
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Role role;
  private final Copies copies;
  private final OwnPages pages;
  private List<SampledPost> posts = List.of();
  private boolean isWanted;
  private boolean isUnderWay;
  private long began;
  private int wantedPages;
  private int asked;

  ReadRehearsal(StoreNode node, Copies copies, Throttle throttle) {
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    role = node.role();
    this.copies = copies;
    pages = new OwnPages(node, copies, throttle);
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
  void beginIfDue(int pagesReadBefore) {
    if (!isWanted || copies.all().stream().allMatch(copy -> copy.window().isEmpty())) {
      return;
    }
    isWanted = false;
    isUnderWay = copies.all().stream().noneMatch(this::serves);
    if (isUnderWay) {
      began = host.nanoTime();
      wantedPages = PAGES - pagesReadBefore;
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
    if (posts.isEmpty() || asked >= wantedPages || copies.all().stream().anyMatch(this::serves)) {
      end();
    }
    if (isUnderWay) {
      pages.read(posts.get(asked++ % posts.size()), this::nextPage);
    }
  }

  private void end() {
    if (isUnderWay && asked > 0) {
      LOG.info(
          "rehearsed {} pages in {} ms",
          pages.answered(),
          TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - began));
    }
    isUnderWay = false;
  }
}
