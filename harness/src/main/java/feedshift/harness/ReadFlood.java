package feedshift.harness;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Finds how many first pages a data center can serve beside the usual traffic, and then offers it
 * ten times that. Its clients ignore {@code Retry-After}. A page that is due while all of their
 * connections are busy is not sent, and counts as not served.
 */
final class ReadFlood {
  private static final int FACTOR = 10;

  /** For each gateway. So many keep it busy, and none has to queue. */
  private static final int CALM_CONNECTIONS = 256;

  private static final int FLOOD_CONNECTIONS = 3000;

  /** More than any gateway serves, so that a free connection is used at once. */
  private static final double BOUNDLESS_RATE = 1_000_000;

  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration CALM = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long TICK_MILLIS = 2;
  private static final int CHECK_ONE_IN = 64;

  /** The rates are pages a second. The p99 is that of the pages which the flood got. */
  record Outcome(double bestRate, double offeredRate, double servedRate, double p99Ms) {}

  private final Rig rig;
  private final Workload workload;
  private final int dc;
  private final List<Source> sources;
  private final Recorder servedMicros = new Recorder(2);
  private volatile int connections;
  private volatile double ratePerGateway;
  private volatile boolean isOver;

  ReadFlood(Rig rig, Workload workload, int dc) {
    this.rig = rig;
    this.workload = workload;
    this.dc = dc;
    sources = rig.cluster().gateways(dc).stream().map(Source::new).toList();
  }

  /** Returns as the flood ends. The best rate is the higher of two spells before it. */
  Outcome play(Duration length) {
    sources.forEach(source -> source.loop.execute(source::sendDue));
    offer(BOUNDLESS_RATE, CALM_CONNECTIONS, WARM_UP);
    long best = 0;
    for (int spell = 0; spell < 2; spell++) {
      best = Math.max(best, offer(BOUNDLESS_RATE, CALM_CONNECTIONS, CALM).getTotalCount());
    }
    double bestRate = (double) best / CALM.toSeconds();
    Histogram served = offer(FACTOR * bestRate, FLOOD_CONNECTIONS, length);
    isOver = true;
    return new Outcome(
        bestRate,
        FACTOR * bestRate,
        (double) served.getTotalCount() / length.toSeconds(),
        served.getValueAtPercentile(99) / 1e3);
  }

  private Histogram offer(double rate, int mostConnections, Duration length) {
    ratePerGateway = rate / sources.size();
    connections = mostConnections;
    servedMicros.reset();
    Threads.sleep(length);
    return servedMicros.getIntervalHistogram();
  }

  /** The clients of one gateway. Use it on its loop. */
  private final class Source {
    final EventLoop loop = rig.nextLoop();
    private final GatewayPool pool;
    private final SplittableRandom random = new SplittableRandom();
    private final Page page = new Page();
    private long tickedAt = System.nanoTime();
    private double due;

    Source(URI gateway) {
      pool = new GatewayPool(loop, gateway, Share.DC_NAMES.get(dc), () -> FLOOD_CONNECTIONS);
    }

    void sendDue() {
      if (isOver) {
        return;
      }
      long now = System.nanoTime();
      due += ratePerGateway * (now - tickedAt) / 1e9;
      tickedAt = now;
      for (long left = (long) due; left > 0 && pool.openRequests() < connections; left--) {
        send(now);
      }
      due %= 1;
      var _ = loop.schedule(this::sendDue, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void send(long now) {
      Feed feed = new Feed(Feed.Of.HOME, 2 * random.nextInt(workload.scale().actives() / 2) + dc);
      Request request = Request.get(feed.path(workload), rig.cluster().appToken(), TIMEOUT);
      pool.send(
          request,
          answer -> {
            if (answer.isOk()) {
              servedMicros.recordValue((System.nanoTime() - now) / 1000);
            }
            if (!answer.isUnknown() && (!answer.isOk() || random.nextInt(CHECK_ONE_IN) == 0)) {
              rig.findings().check(dc, request, () -> check(answer.ok()));
            }
          });
    }

    private void check(Answer answer) {
      page.read(answer, true);
      PageRules.checkShape(page, Page.DEFAULT_LIMIT, Page.Place.TOP);
      page.entries().forEach(entry -> PageRules.checkAsPosted(entry, workload));
    }
  }
}
