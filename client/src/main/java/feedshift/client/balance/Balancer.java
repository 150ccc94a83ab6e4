package feedshift.client.balance;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranks one data center's gateways, which it knows by number, for reads and for writes. Each is
 * preferred for as large a share of the requests as its weight says. One whose reads are much
 * slower than the others' is passed over, as long as the rest can carry the load. Thread-safe.
 */
public final class Balancer {
  /** A kind of request, which may have gateways of its own. */
  public enum Traffic {
    READS("reads"),
    WRITES("writes");

    final String word;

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

  private static final long REVIEW_EVERY = Duration.ofMillis(20).toNanos();
  private static final long ASK_IN_TROUBLE_AFTER = Duration.ofMillis(500).toNanos();
  private static final long ASK_OTHERS_AFTER = Duration.ofSeconds(10).toNanos();

  private static final double SLOW_FACTOR = 1.5;
  private static final long SLOW_MARGIN = Duration.ofMillis(3).toNanos();
  private static final long FIRST_REST = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_REST = Duration.ofSeconds(8).toNanos();

  private static final class Gateway {
    final Tail tail = new Tail();
    final ReadCost cost;
    Wish wish = Wish.ANY;
    boolean isDown;
    long heardAt;

    /** The p95 for which it rests, or 0 if it does not. */
    long restsFor;

    long restNanos;
    long restEndsAt;

    Gateway(long now) {
      cost = new ReadCost(now);
    }
  }

  private final List<Gateway> gateways;
  private final LongSupplier clock;
  private final SplittableRandom random;
  private long reviewedAt;
  private int[] readWeights;
  private int[] writeWeights;

  /** The clock counts nanoseconds. */
  public Balancer(int count, LongSupplier clock) {
    gateways = Stream.generate(() -> new Gateway(clock.getAsLong())).limit(count).toList();
    this.clock = clock;
    reviewedAt = clock.getAsLong();
    random = new SplittableRandom(reviewedAt);
    readWeights = weights(Traffic.READS);
    writeWeights = weights(Traffic.WRITES);
  }

  /** Each gateway's rank for one request. It is drawn by the weights, so ask anew for each. */
  public synchronized List<Rank> ranks(Traffic traffic) {
    long now = clock.getAsLong();
    if (now - reviewedAt >= REVIEW_EVERY) {
      reviewedAt = now;
      restSlowGateways(now);
      readWeights = weights(Traffic.READS);
      writeWeights = weights(Traffic.WRITES);
    }
    int[] weights = traffic == Traffic.READS ? readWeights : writeWeights;
    int heaviest = 1;
    for (int number = 0; number < weights.length; number++) {
      heaviest = Math.max(heaviest, gateways.get(number).isDown ? 0 : weights[number]);
    }
    List<Rank> ranks = new ArrayList<>(weights.length);
    for (int number = 0; number < weights.length; number++) {
      if (random.nextInt(heaviest) < weights[number]) {
        ranks.add(Rank.PREFERRED);
      } else if (weights[number] > 0 || gateways.get(number).wish.isMeantFor(traffic)) {
        ranks.add(Rank.PASSED_OVER);
      } else {
        ranks.add(Rank.MEANT_FOR_OTHERS);
      }
    }
    return ranks;
  }

  /** How many gateways the cluster file means for these requests. */
  public synchronized int meantFor(Traffic traffic) {
    return (int) gateways.stream().filter(it -> it.wish.isMeantFor(traffic)).count();
  }

  /** Takes note of any answer's headers, which are given by name. */
  public synchronized void heard(int number, UnaryOperator<@Nullable String> headers) {
    Gateway gateway = gateways.get(number);
    gateway.wish = Wish.of(headers);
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
   * that gets no requests has no other way to say that it wants some. That is likely only while one
   * of them asks for relief.
   */
  public synchronized boolean isDueACheck(int number) {
    Gateway gateway = gateways.get(number);
    long now = clock.getAsLong();
    long silence = now - gateway.heardAt;
    boolean isDue =
        !gateway.wish.equals(Wish.ANY)
            && (silence > ASK_OTHERS_AFTER
                || (silence > ASK_IN_TROUBLE_AFTER
                    && gateways.stream().anyMatch(it -> it.wish.asksForRelief())));
    if (isDue) {
      gateway.heardAt = now;
    }
    return isDue;
  }

  /** Each rest ends with a trial on real reads, so one that fails again rests twice as long. */
  private void restSlowGateways(long now) {
    for (Gateway gateway : gateways) {
      if (gateway.restsFor > 0 && now - gateway.restEndsAt >= 0) {
        gateway.restsFor = 0;
        gateway.tail.clear();
      }
      if (gateway.isDown || gateway.wish.reads() == 0) {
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

  /**
   * The weights that the gateways ask for, with two corrections. This client may reach too few of
   * them, or have old news, and then uses others too. And it may find one slow, which a write
   * cannot show, since its time depends on its size and on the throttle.
   */
  private int[] weights(Traffic traffic) {
    int meant = meantFor(traffic);
    int needed = Math.max(1, meant - Math.max(1, meant / 3));
    int[] weights = gateways.stream().mapToInt(it -> it.wish.weight(traffic)).toArray();
    long lacking = needed - up().filter(number -> weights[number] > 0).count();
    int[] recalled =
        up().filter(number -> weights[number] == 0 && gateways.get(number).wish.isMeantFor(traffic))
            .limit(Math.max(0, lacking))
            .toArray();
    Arrays.stream(recalled).forEach(number -> weights[number] = Wish.FULL);
    if (recalled.length < lacking) {
      // Gateways of the other kind all join at once, since each has its own load already.
      Arrays.setAll(weights, number -> weights[number] == 0 ? Wish.FULL : weights[number]);
    }
    if (traffic == Traffic.READS) {
      int spare = up().map(number -> weights[number]).sum() - needed * Wish.FULL;
      for (Gateway slow : slowestFirst()) {
        int number = gateways.indexOf(slow);
        if (weights[number] <= spare) {
          spare -= weights[number];
          weights[number] = 0;
        }
      }
    }
    return weights;
  }

  private IntStream up() {
    return IntStream.range(0, gateways.size()).filter(number -> !gateways.get(number).isDown);
  }

  private List<Gateway> slowestFirst() {
    return gateways.stream()
        .filter(it -> it.restsFor > 0 && !it.isDown)
        .sorted(Comparator.comparingLong(it -> -it.restsFor))
        .toList();
  }
}
