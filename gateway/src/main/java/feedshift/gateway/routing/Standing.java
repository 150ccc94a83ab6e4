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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many reads and writes this gateway wants, as it tells clients and load balancers. It answers
 * all others too. It compares its lateness with its peers', and takes its {@link Weights} from
 * that. Thread-safe.
 */
public final class Standing {
  public static final String READS = "reads";
  public static final String WRITES = "writes";

  /** A load balancer that knows no weights leaves out a gateway whose weight is under this. */
  public static final int SOME_SHARE = 25;

  /** One that knows two grades gives half a share to a gateway whose weight is under this. */
  public static final int FULL_SHARE = 75;

  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  /**
   * How late a gateway's loops have run in the last seconds, in percent.
   *
   * @param warmingPercent what it would be for the filling of its hot set alone
   */
  public record Health(int node, int percent, boolean isReady, int warmingPercent) {}

  static final Method<Method.None, Health> HEALTH =
      Method.of(119, "gateway_health", Method.None.class, Health.class);

  /**
   * A gateway that must gather all its pages counts as this late, so it gives way to worse ones.
   */
  private static final int WARMING_PERCENT = 25;

  private static final int SHORT_OF_CPU_PERCENT = 50;
  private static final Duration REVIEW_EVERY = Duration.ofMillis(200);
  private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

  /**
   * Lateness is forgotten by half in two seconds. A gateway that was late because of its load then
   * takes that load back by degrees.
   */
  private static final double KEPT_AT_EACH_REVIEW = 0.933;

  /** A sample of this many of each kind keeps the messages flat in a large cluster. */
  private static final int MOST_PEERS = 12;

  private static final long QUIET_AFTER_LOGGING = Duration.ofSeconds(30).toNanos();

  /** {@code kind} is null if the cluster file has no gateways for writes. */
  private record Wish(@Nullable String kind, int reads, int writes, String header) {
    Wish(@Nullable String kind, int reads, int writes) {
      this(kind, reads, writes, READS + "=" + reads + ", " + WRITES + "=" + writes);
    }

    static Wish byKind(@Nullable String kind) {
      return new Wish(
          kind, WRITES.equals(kind) ? 0 : Weights.FULL, READS.equals(kind) ? 0 : Weights.FULL);
    }

    boolean standsAside() {
      return Math.max(reads, writes) < SOME_SHARE;
    }
  }

  private final Host host;
  private final Layout layout;
  private final Dc dc;
  private volatile Wish wish;
  private volatile double latePercent;
  private volatile double warmingPercent;

  /** A gateway that goes by its kind alone, until {@link #watch} is called. */
  public Standing(Host host, Layout layout) {
    this.host = host;
    this.layout = layout;
    dc = layout.node(host.node()).dc();
    wish = Wish.byKind(kindByFile());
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
        HEALTH, (_, _) -> CompletableFuture.completedFuture(ownHealth(isReady.getAsBoolean())));
    GaugeWithCallback.builder()
        .name("feedshift_gateway_late_ratio")
        .help("The share of the last second in which the gateway's slowest loop ran over 3 ms late")
        .callback(to -> to.call(percent.getAsInt() / 100.0))
        .register(host.metrics());
    GaugeWithCallback.builder()
        .name("feedshift_gateway_standing_aside")
        .help("1 while the gateway asks clients and load balancers to use the others")
        .callback(to -> to.call(wish.standsAside() ? 1 : 0))
        .register(host.metrics());
    GaugeWithCallback.builder()
        .name("feedshift_gateway_weight")
        .help("The share of reads or writes that the gateway asks for, where 100 is a full share")
        .labelNames("traffic")
        .callback(to -> {
          to.call(wish.reads, READS);
          to.call(wish.writes, WRITES);
        })
        .register(host.metrics());
    loop.execute(new Watch(loop, percent, isWarming)::review);
  }

  private Health ownHealth(boolean isReady) {
    return new Health(host.node(), (int) latePercent, isReady, (int) warmingPercent);
  }

  /** Whether its loops have lately run late most of the time. */
  public boolean isShortOfCpu() {
    return latePercent > SHORT_OF_CPU_PERCENT;
  }

  /** Gives the headers that every answer has. */
  public void addHeaders(BiConsumer<String, String> headers) {
    Wish now = wish;
    headers.accept("Feedshift-Weights", now.header);
    if (now.kind != null) {
      headers.accept("Feedshift-Serves", now.kind);
    }
    if (now.standsAside()) {
      headers.accept("Feedshift-Avoid", "true");
    }
  }

  /** Why the weight for {@link #READS} or {@link #WRITES} is under the given one, or null. */
  public @Nullable String whyNotFor(String traffic, int leastWeight) {
    Wish now = wish;
    if ((traffic.equals(READS) ? now.reads : now.writes) >= leastWeight) {
      return null;
    }
    return now.kind != null && !now.kind.equals(traffic)
        ? "this gateway is meant for " + now.kind
        : "this gateway is short of CPU or is filling its hot set, and the others are better off";
  }

  private @Nullable String kindByFile() {
    if (layout.isWriteGateway(host.node())) {
      return WRITES;
    }
    return Arrays.stream(layout.nodes(dc, Role.GATEWAY)).anyMatch(layout::isWriteGateway)
        ? READS
        : null;
  }

  /** A sample of the gateways of one kind, from this one's place in the file on. */
  private IntStream sample(boolean forWrites) {
    int[] all = layout.nodes(dc, Role.GATEWAY);
    int self = Math.max(0, Arrays.binarySearch(all, host.node()));
    return IntStream.range(0, all.length)
        .map(step -> all[(self + step) % all.length])
        .filter(node -> layout.isWriteGateway(node) == forWrites)
        .limit(MOST_PEERS);
  }

  /** Decides on one loop. */
  private final class Watch {
    private final Loop loop;
    private final IntSupplier percent;
    private final BooleanSupplier isWarming;
    private final Map<Integer, Health> heard = new HashMap<>();
    private final Set<Integer> beingAsked = new HashSet<>();
    private long quietUntil = host.nanoTime();

    Watch(Loop loop, IntSupplier percent, BooleanSupplier isWarming) {
      this.isWarming = isWarming;
      this.loop = loop;
      this.percent = percent;
    }

    void review() {
      warmingPercent =
          isWarming.getAsBoolean() ? WARMING_PERCENT : warmingPercent * KEPT_AT_EACH_REVIEW;
      double now = Math.max(percent.getAsInt(), warmingPercent);
      latePercent = Math.max(now, latePercent * KEPT_AT_EACH_REVIEW);
      String kind = kindByFile();
      if (kind == null && latePercent <= Weights.ON_TIME_PERCENT) {
        // No figure of a peer could change its weights.
        heard.clear();
        wish = Wish.byKind(null);
      } else {
        int[] peers =
            IntStream.concat(sample(false), sample(true))
                .filter(node -> node != host.node())
                .toArray();
        Arrays.stream(peers).forEach(this::ask);
        if (Arrays.stream(peers).allMatch(heard::containsKey)) {
          decide(new Wish(kind, weight(kind, false, peers), weight(kind, true, peers)));
        }
      }
      loop.schedule(REVIEW_EVERY, this::review);
    }

    private void ask(int peer) {
      if (beingAsked.add(peer)) {
        loop.call(
            peer,
            HEALTH,
            Method.NONE,
            PEER_TIMEOUT,
            health -> note(peer, health),
            _ -> note(peer, new Health(peer, 0, false, 0)));
      }
    }

    private void note(int peer, Health health) {
      beingAsked.remove(peer);
      heard.put(peer, health);
    }

    private int weight(@Nullable String kind, boolean ofWrites, int[] peers) {
      List<Health> figures = new ArrayList<>();
      figures.add(ownHealth(true));
      Arrays.stream(peers).mapToObj(heard::get).forEach(figures::add);
      // A gateway for writes has no hot set, so it is no better for reads than one that fills its
      // own.
      int withoutSet =
          ofWrites ? 0 : figures.stream().mapToInt(Health::warmingPercent).max().orElseThrow();
      List<Weights.Member> members =
          figures.stream()
              .map(it ->
                  new Weights.Member(
                      Math.max(it.percent(), layout.isWriteGateway(it.node()) ? withoutSet : 0),
                      it.isReady(),
                      kind == null || layout.isWriteGateway(it.node()) == ofWrites))
              .toList();
      return Weights.of(members)[0];
    }

    private void decide(Wish next) {
      long now = host.nanoTime();
      if (next.standsAside()) {
        if (now - quietUntil >= 0) {
          LOG.info(
              "Asking clients to use other gateways: {}",
              isWarming.getAsBoolean()
                  ? "its hot set is being filled"
                  : "it ran late for " + (int) latePercent + "% of a second");
        }
        quietUntil = now + QUIET_AFTER_LOGGING;
      }
      wish = next;
    }
  }
}
