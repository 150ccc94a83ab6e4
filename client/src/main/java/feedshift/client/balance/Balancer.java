package feedshift.client.balance;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks one data center's gateways, which it knows by number, for reads and for writes. It passes
 * over those that ask for it, and those whose reads are much slower than the others'. But it leaves
 * out at most a third, so that the rest can carry the load. Thread-safe.
 */
public final class Balancer {
  /** A kind of request, which may have gateways of its own. */
  public enum Traffic {
    READS("reads"),
    WRITES("writes");

    private final String word;

    Traffic(String word) {
      this.word = word;
    }
  }

  /** How fit a gateway is for a kind of request, from the best to the worst. */
  public enum Rank {
    PREFERRED,
    PASSED_OVER,
    MEANT_FOR_OTHERS
  }

  private static final String SERVES_HEADER = "Feedshift-Serves";
  private static final String AVOID_HEADER = "Feedshift-Avoid";

  private static final long REVIEW_EVERY = Duration.ofMillis(20).toNanos();
  private static final long ASK_AVOIDED_AFTER = Duration.ofMillis(500).toNanos();
  private static final long ASK_OTHERS_AFTER = Duration.ofSeconds(10).toNanos();

  private static final double SLOW_FACTOR = 1.5;
  private static final long SLOW_MARGIN = Duration.ofMillis(3).toNanos();
  private static final long FIRST_REST = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_REST = Duration.ofSeconds(8).toNanos();

  private static final class Gateway {
    final Tail tail = new Tail();
    final ReadCost cost;
    @Nullable String serves;
    boolean asksToBeAvoided;
    boolean isDown;
    long heardAt;

    /** The p95 for which it rests, or 0 if it does not. */
    long restsFor;

    long restNanos;
    long restEndsAt;

    Gateway(long now) {
      cost = new ReadCost(now);
    }

    boolean takes(Traffic traffic) {
      return serves == null || serves.equals(traffic.word);
    }
  }

  private record Ranks(long at, List<Rank> reads, List<Rank> writes) {}

  private final List<Gateway> gateways;
  private final LongSupplier clock;
  private volatile @Nullable Ranks ranks;

  /** The clock counts nanoseconds. */
  public Balancer(int count, LongSupplier clock) {
    gateways = Stream.generate(() -> new Gateway(clock.getAsLong())).limit(count).toList();
    this.clock = clock;
  }

  /** Each gateway's rank. */
  public List<Rank> ranks(Traffic traffic) {
    Ranks known = ranks;
    long now = clock.getAsLong();
    if (known == null || now - known.at >= REVIEW_EVERY) {
      known = review(now);
    }
    return traffic == Traffic.READS ? known.reads : known.writes;
  }

  /** Takes note of any answer's headers, which are given by name. */
  public synchronized void heard(int number, UnaryOperator<@Nullable String> headers) {
    Gateway gateway = gateways.get(number);
    gateway.serves = headers.apply(SERVES_HEADER);
    gateway.asksToBeAvoided = headers.apply(AVOID_HEADER) != null;
    gateway.heardAt = clock.getAsLong();
  }

  /** Among gateways of one rank, a read goes to the one for which this is lowest. */
  public synchronized long expectedReadNanos(int number) {
    return gateways.get(number).cost.nanos(clock.getAsLong());
  }

  /** Takes note of a read. Pass the result to {@link #readEnded}, however the read ends. */
  public synchronized long readBegan(int number) {
    long now = clock.getAsLong();
    gateways.get(number).cost.began(now);
    return now;
  }

  /** Takes the answer's HTTP status, or a number under 100 if there was no answer. */
  public synchronized void readEnded(int number, long beganAt, int status) {
    long now = clock.getAsLong();
    Gateway gateway = gateways.get(number);
    gateway.cost.ended(
        beganAt, now, (status >= 100 && status < 500 && status != 429) || status == 501);
    gateway.tail.add(now - beganAt);
  }

  /** Callers keep away from a gateway that is down. Here it only counts among those left out. */
  public synchronized void setDown(int number, boolean isDown) {
    gateways.get(number).isDown = isDown;
  }

  /**
   * Whether the caller is to make any call to the gateway now, and pass on the headers. A gateway
   * that gets no requests has no other way to say that it wants them again.
   */
  public synchronized boolean isDueACheck(int number) {
    Gateway gateway = gateways.get(number);
    long now = clock.getAsLong();
    boolean isDue =
        gateway.asksToBeAvoided
            ? now - gateway.heardAt > ASK_AVOIDED_AFTER
            : gateway.serves != null && now - gateway.heardAt > ASK_OTHERS_AFTER;
    if (isDue) {
      gateway.heardAt = now;
    }
    return isDue;
  }

  private synchronized Ranks review(long now) {
    restSlowGateways(now);
    Ranks fresh = new Ranks(now, rank(Traffic.READS), rank(Traffic.WRITES));
    ranks = fresh;
    return fresh;
  }

  /** Each rest ends with a trial on real reads, so one that fails again rests twice as long. */
  private void restSlowGateways(long now) {
    for (Gateway gateway : gateways) {
      if (gateway.restsFor > 0 && now - gateway.restEndsAt >= 0) {
        gateway.restsFor = 0;
        gateway.tail.clear();
      }
      if (gateway.isDown || gateway.asksToBeAvoided || !gateway.takes(Traffic.READS)) {
        gateway.tail.clear();
      }
    }
    long[] tails =
        gateways.stream().mapToLong(it -> it.tail.p95()).filter(it -> it > 0).sorted().toArray();
    if (tails.length < 2) {
      return;
    }
    double limit = SLOW_FACTOR * tails[(tails.length - 1) / 2] + SLOW_MARGIN;
    for (Gateway gateway : gateways) {
      if (gateway.restsFor == 0 && gateway.tail.p95() > limit) {
        boolean isRelapse = gateway.restNanos > 0 && now - gateway.restEndsAt < LONGEST_REST;
        gateway.restNanos = isRelapse ? Math.min(2 * gateway.restNanos, LONGEST_REST) : FIRST_REST;
        gateway.restEndsAt = now + gateway.restNanos;
        gateway.restsFor = gateway.tail.p95();
      }
    }
  }

  /** A write's time depends on its size and on the throttle, so only reads are judged by it. */
  private List<Rank> rank(Traffic traffic) {
    List<Gateway> pool = gateways.stream().filter(it -> it.takes(traffic)).toList();
    long up = pool.stream().filter(it -> !it.isDown).count();
    int needed = Math.max(1, pool.size() - Math.max(1, pool.size() / 3));
    List<Gateway> passedOver =
        pool.stream()
            .filter(it -> !it.isDown)
            .filter(it -> it.asksToBeAvoided || (traffic == Traffic.READS && it.restsFor > 0))
            .sorted(
                Comparator.<Gateway, Boolean>comparing(it -> it.asksToBeAvoided)
                    .thenComparingLong(it -> it.restsFor)
                    .reversed())
            .limit(Math.max(0, up - needed))
            .toList();
    return IntStream.range(0, gateways.size())
        .mapToObj(gateways::get)
        .map(it -> {
          if (it.takes(traffic) || up < needed) {
            return passedOver.contains(it) ? Rank.PASSED_OVER : Rank.PREFERRED;
          }
          return Rank.MEANT_FOR_OTHERS;
        })
        .toList();
  }
}
