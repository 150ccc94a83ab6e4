package feedshift.gateway.routing;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which requests this gateway wants, as it tells clients and load balancers. It answers all others
 * too. A starved gateway stands aside, but only while its peers are much better off and two in
 * three of them remain. So no balancer is ever left with too few. Thread-safe.
 */
public final class Standing {
  public static final String READS = "reads";
  public static final String WRITES = "writes";

  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  /** How late a gateway's loops run, in percent, or ran at their worst while it stands aside. */
  public record Health(int node, int percent, boolean isReady) {}

  static final Method<Method.None, Health> HEALTH =
      Method.of(119, "gateway_health", Method.None.class, Health.class);

  private static final int STARVED_PERCENT = 10;

  /**
   * A gateway that must gather all its pages counts as this late, so it gives way to worse ones.
   */
  private static final int WARMING_PERCENT = 25;

  private static final Duration REVIEW_EVERY = Duration.ofMillis(100);
  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  /** A sample of this many keeps the messages flat in a large cluster. */
  private static final int MOST_PEERS = 11;

  private static final long FIRST_REST = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_REST = Duration.ofSeconds(16).toNanos();

  private final Host host;
  private final Layout layout;
  private final Dc dc;
  private volatile @Nullable String serves;
  private volatile boolean isAside;

  /** How starved it is. Without traffic it looks better, so a rest keeps the highest figure. */
  private volatile int worst;

  /** A gateway that never stands aside, until {@link #watch} is called. */
  public Standing(Host host, Layout layout) {
    this.host = host;
    this.layout = layout;
    dc = layout.node(host.node()).dc();
    serves = servesByFile();
  }

  /**
   * Begins to watch the loops that requests pass. Call once.
   *
   * @param isWarming whether the hot set is still being filled
   */
  public void watch(
      Loop loop, List<? extends Loop> watched, BooleanSupplier isReady, BooleanSupplier isWarming) {
    List<Lateness> loops = watched.stream().map(it -> new Lateness(host, it)).toList();
    IntSupplier percent = () -> loops.stream().mapToInt(Lateness::percent).max().orElseThrow();
    host.serve(
        HEALTH,
        (_, _) ->
            CompletableFuture.completedFuture(
                new Health(host.node(), worst, isReady.getAsBoolean())));
    GaugeWithCallback.builder()
        .name("feedshift_gateway_late_ratio")
        .help("The share of the last second in which the gateway's slowest loop ran over 3 ms late")
        .callback(to -> to.call(percent.getAsInt() / 100.0))
        .register(host.metrics());
    GaugeWithCallback.builder()
        .name("feedshift_gateway_standing_aside")
        .help("1 while the gateway asks clients and load balancers to use the others")
        .callback(to -> to.call(isAside ? 1 : 0))
        .register(host.metrics());
    loop.execute(new Watch(loop, percent, isWarming)::review);
  }

  /** Gives the headers that every answer has. */
  public void addHeaders(BiConsumer<String, String> headers) {
    String serves = this.serves;
    if (serves != null) {
      headers.accept("Feedshift-Serves", serves);
    }
    if (isAside) {
      headers.accept("Feedshift-Avoid", "true");
    }
  }

  /** Why {@link #READS} or {@link #WRITES} should go elsewhere, or null. */
  public @Nullable String whyNotFor(String traffic) {
    String serves = this.serves;
    if (serves != null && !serves.equals(traffic)) {
      return "this gateway is meant for " + serves;
    }
    return isAside
        ? "this gateway is short of CPU or is filling its hot set, and the others are better off"
        : null;
  }

  private @Nullable String servesByFile() {
    if (layout.isWriteGateway(host.node())) {
      return WRITES;
    }
    return Arrays.stream(layout.nodes(dc, Role.GATEWAY)).anyMatch(layout::isWriteGateway)
        ? READS
        : null;
  }

  /** The gateways that would take over this one's requests, from the next in the file on. */
  private int[] peers() {
    int[] pool =
        Arrays.stream(layout.nodes(dc, Role.GATEWAY))
            .filter(node -> layout.isWriteGateway(node) == layout.isWriteGateway(host.node()))
            .toArray();
    int self = Arrays.binarySearch(pool, host.node());
    int[] peers = new int[Math.min(pool.length - 1, MOST_PEERS)];
    Arrays.setAll(peers, i -> pool[(self + 1 + i) % pool.length]);
    return peers;
  }

  /** Decides on one loop. It calls no peer while this gateway is well. */
  private final class Watch {
    private final Loop loop;
    private final IntSupplier percent;
    private final BooleanSupplier isWarming;
    private long restNanos;
    private long restEndsAt;

    Watch(Loop loop, IntSupplier percent, BooleanSupplier isWarming) {
      this.isWarming = isWarming;
      this.loop = loop;
      this.percent = percent;
    }

    void review() {
      serves = servesByFile();
      int now = Math.max(percent.getAsInt(), isWarming.getAsBoolean() ? WARMING_PERCENT : 0);
      boolean rests = isAside && host.nanoTime() - restEndsAt < 0;
      worst = rests ? Math.max(worst, now) : now;
      int[] peers = worst < STARVED_PERCENT ? new int[0] : peers();
      if (peers.length == 0) {
        decide(false);
        return;
      }
      List<Health> answers = new ArrayList<>();
      int[] open = {peers.length};
      for (int peer : peers) {
        Runnable count =
            () -> {
              if (--open[0] == 0) {
                decide(canBeSpared(peers.length + 1, answers));
              }
            };
        loop.call(
            peer,
            HEALTH,
            Method.NONE,
            PEER_TIMEOUT,
            health -> {
              answers.add(health);
              count.run();
            },
            _ -> count.run());
      }
    }

    /**
     * All gateways sort themselves alike, so only the worst third finds enough peers ahead. It
     * takes a wide margin to leave, and none to stay away, or peers that are busy themselves would
     * call it back again and again.
     */
    private boolean canBeSpared(int poolSize, List<Health> peers) {
      int[] ahead =
          peers.stream()
              .filter(Health::isReady)
              .filter(
                  it -> it.percent() < worst || (it.percent() == worst && it.node() < host.node()))
              .mapToInt(Health::percent)
              .sorted()
              .toArray();
      return ahead.length >= poolSize - Math.max(1, poolSize / 3)
          && (isAside || 2 * ahead[(ahead.length - 1) / 2] < worst);
    }

    /** One that is starved again soon after its return rests twice as long. */
    private void decide(boolean standsAside) {
      long now = host.nanoTime();
      if (standsAside && !isAside) {
        boolean isRelapse = restNanos > 0 && now - restEndsAt < LONGEST_REST;
        restNanos = isRelapse ? Math.min(2 * restNanos, LONGEST_REST) : FIRST_REST;
        restEndsAt = now + restNanos;
        if (!isRelapse) {
          LOG.info(
              "Asking clients to use other gateways: {}",
              isWarming.getAsBoolean()
                  ? "its hot set is being filled"
                  : "it ran late for " + worst + "% of the last second");
        }
      } else if (standsAside && now - restEndsAt >= 0) {
        restEndsAt = now + FIRST_REST;
      }
      isAside = standsAside;
      loop.schedule(REVIEW_EVERY, this::review);
    }
  }
}
