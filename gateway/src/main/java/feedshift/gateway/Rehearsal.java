package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a new gateway read pages from itself as soon as the cluster holds data, so that peak traffic
 * meets compiled code here, in the stores and in the log. Real traffic takes its place. The reads
 * are ordinary ones, with the app token, on a loopback port that closes afterwards.
 */
final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final Duration RECHECK = Duration.ofSeconds(1);
  private static final long LEAST_EVENTS = 50_000;

  /** The optimizing compiler takes a method after 5,000 calls, and each replica sees only some. */
  private static final long PAGES = 12_000;

  /**
   * This many pages for clients mean that traffic has come, which a rehearsal would only add to.
   */
  private static final long REAL_PAGES = 200;

  private static final int READERS = 4;

  /** More gateways than this would swamp the stores, so they share a rate between them. */
  private static final int MOST_UNPACED_GATEWAYS = 8;

  private static final int SHARED_PAGES_PER_SECOND = 800;
  private static final Duration LONGEST = Duration.ofSeconds(60);

  private final String token = UUID.randomUUID().toString();
  private final GatewayNode node;
  private final AtomicLong ownPages = new AtomicLong();
  private final Loop loop;
  private final Supplier<Channel> listener;

  /** Over all tries. One ends early when the cluster cannot answer, as under a bulk load. */
  private volatile long spentNanos;

  private Rehearsal(GatewayNode node, Loop loop, Supplier<Channel> listener) {
    this.node = node;
    node.acceptOwnToken(token);
    this.loop = loop;
    this.listener = listener;
  }

  static void start(GatewayNode node, Loop loop, Supplier<Channel> listener) {
    loop.execute(new Rehearsal(node, loop, listener)::awaitData);
  }

  private boolean isNeedless() {
    long served = node.metrics().pagesServed();
    return served >= PAGES || served - ownPages.get() >= REAL_PAGES;
  }

  private void awaitData() {
    if (isNeedless() || spentNanos >= LONGEST.toNanos()) {
      LOG.info(
          "rehearsed for {} ms, and has served {} pages",
          TimeUnit.NANOSECONDS.toMillis(spentNanos),
          node.metrics().pagesServed());
      return;
    }
    Runnable again = () -> loop.schedule(RECHECK, this::awaitData);
    Cut cut = node.safeCut();
    if (cut.events() < LEAST_EVENTS || !node.isReady()) {
      again.run();
      return;
    }
    StoreRoutes routes = node.status().routes();
    Route route = routes.get(routes.indexOf(loop.random().nextInt(node.layout().shards()), cut));
    loop.call(
        route.nodes()[route.hasDetour() ? 0 : loop.random().nextInt(route.nodes().length)],
        StoreApi.SAMPLE,
        Method.NONE,
        RECHECK,
        sample -> {
          if (sample.posts().isEmpty()) {
            again.run();
          } else {
            Thread.ofPlatform().daemon().name("rehearsal").start(() -> rehearse(sample.posts()));
          }
        },
        _ -> again.run());
  }

  private void rehearse(List<SampledPost> posts) {
    long began = node.host().nanoTime();
    long spentBefore = spentNanos;
    Channel port = listener.get();
    InetSocketAddress address = (InetSocketAddress) port.localAddress();
    try (var readers =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("rehearsal-", 0).factory())) {
      for (int i = 0; i < READERS; i++) {
        RandomGenerator random = new SplittableRandom(i);
        readers.execute(
            () -> read(address, posts, random, began + LONGEST.toNanos() - spentBefore));
      }
    }
    port.close().syncUninterruptibly();
    spentNanos = spentBefore + node.host().nanoTime() - began;
    loop.execute(() -> loop.schedule(RECHECK, this::awaitData));
  }

  private long pauseNanos() {
    int gateways = node.layout().nodes(node.dc(), Role.GATEWAY).length;
    return gateways <= MOST_UNPACED_GATEWAYS
        ? 0
        : TimeUnit.SECONDS.toNanos((long) READERS * gateways) / SHARED_PAGES_PER_SECOND;
  }

  private void read(
      InetSocketAddress address, List<SampledPost> posts, RandomGenerator random, long deadline) {
    try (RehearsalClient client = new RehearsalClient(address, token)) {
      while (!isNeedless() && deadline - node.host().nanoTime() > 0) {
        SampledPost post = posts.get(random.nextInt(posts.size()));
        String user = "/v1/users/" + post.author();
        String restaurant = "/v1/restaurants/" + post.restaurant();
        String feed =
            switch (random.nextInt(16)) {
              case 0 -> restaurant + "/feed?limit=5";
              case 1 -> user + "/posts?limit=2&viewer=" + post.author();
              case 2 -> user + "/feed?limit=10";
              default -> user + "/feed";
            };
        client.get(feed);
        ownPages.incrementAndGet();
        String cursor = client.nextCursor();
        if (cursor != null && random.nextInt(4) == 0) {
          client.get(feed + (feed.contains("?") ? "&" : "?") + "cursor=" + cursor);
          ownPages.incrementAndGet();
        }
        switch (random.nextInt(10)) {
          case 0 -> client.get(user + "/counters");
          case 1 -> client.get(restaurant + "/counters");
          case 2 -> client.get(user + "/posts/" + post.id() + "/counters");
          case 3 -> client.get(user + "/posts/" + post.id());
          case 4 ->
              client.get(
                  "/v1/counters?users="
                      + post.author()
                      + "&restaurants="
                      + post.restaurant()
                      + "&posts="
                      + post.author()
                      + ":"
                      + post.id());
          default -> {}
        }
        if (random.nextBoolean()) {
          client.forgetSession();
        }
        LockSupport.parkNanos(pauseNanos());
      }
    } catch (IOException e) {
      LOG.debug("a rehearsal ended early: {}", e.toString());
    }
  }
}
