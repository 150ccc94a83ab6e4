package feedshift.store;

import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node read its own live copies over its own socket before it serves its first shard, so that
 * a cutover meets compiled code. The answers go nowhere. It happens once, and for a bounded time.
 */
final class ReadRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(ReadRehearsal.class);

  /** The optimizing compiler takes a method after 5,000 calls. */
  private static final int PAGES = 7000;

  private static final int PAGES_AT_ONCE = 4;

  private static final Duration LONGEST = Duration.ofSeconds(30);
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(3);

  private final Host host;
  private final Loop loop;
  private final PostSample sample;
  private final Role role;
  private final Copies copies;
  private final OwnPages pages;
  private List<SampledPost> posts = List.of();
  private boolean isWanted;
  private boolean isUnderWay;
  private long began;
  private int asked;

  ReadRehearsal(StoreNode node, Copies copies, Throttle throttle) {
    host = node.host();
    loop = node.loop();
    role = node.role();
    this.copies = copies;
    pages = new OwnPages(node, copies, throttle);
    isWanted = host.gainsFromRehearsal();
    sample = node.sample();
    host.serve(
        StoreApi.SAMPLE,
        (_, _) -> CompletableFuture.completedFuture(new StoreApi.Sample(sample.posts())));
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
      begin(sample.posts());
    }
  }

  private boolean serves(Copy copy) {
    List<Version> window = copy.window();
    return !window.isEmpty() && Role.servingIn(window.getLast().cut().epochs()[copy.shard]) == role;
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
