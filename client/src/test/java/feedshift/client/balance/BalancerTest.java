package feedshift.client.balance;

import static feedshift.client.balance.Balancer.Traffic.READS;
import static feedshift.client.balance.Balancer.Traffic.WRITES;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.client.balance.Balancer.Rank;
import feedshift.client.balance.Balancer.Traffic;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
  private static final int GATEWAYS = 6;
  private static final long MILLI = 1_000_000;

  private record OpenRead(int gateway, long beganAt, long endsAt, int status) {}

  private final Queue<OpenRead> open =
      new PriorityQueue<>(Comparator.comparingLong(OpenRead::endsAt));
  private final SplittableRandom random = new SplittableRandom(1);
  private long now;
  private final Balancer balancer = new Balancer(GATEWAYS, () -> now);

  @Test
  void soundGatewaysAllKeepTheirShareThoughSomeReadsAreCostly() {
    int[] reads = read(60_000, any -> random.nextInt(100) == 0 ? 40 : usual());
    assertThat(IntStream.of(reads)).allMatch(count -> count > 0.15 * 120_000);
  }

  @Test
  void aGatewayWithALongTailAndAUsualMeanIsLeftOutWithinASecondAndComesBack() {
    read(2000, any -> usual());
    IntToDoubleFunction stalls =
        gateway -> gateway != 2 ? usual() : random.nextInt(8) == 0 ? 35 : 6;
    read(900, stalls);
    assertThat(preferred(READS)).containsExactly(0, 1, 3, 4, 5);
    assertThat(preferred(WRITES)).hasSize(GATEWAYS);

    read(8000, stalls);
    assertThat(read(30_000, stalls)[2]).as("its trials").isLessThan(60_000 / 100);
    read(8100, any -> usual());
    assertThat(read(1000, any -> usual())[2]).isGreaterThan(300);
  }

  @Test
  void atMostAThirdIsLeftOutAndThoseAreTheWorst() {
    read(900, gateway -> gateway < 3 ? usual() : 20 * gateway);
    assertThat(preferred(READS)).containsExactly(0, 1, 2, 3);
    balancer.setDown(0, true);
    now += 100 * MILLI;
    assertThat(preferred(READS)).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void nobodyIsLeftOutWhenAllAreSlow() {
    read(2000, any -> usual());
    read(2000, any -> 10 * usual());
    read(2000, any -> 10 * usual());
    assertThat(preferred(READS)).hasSize(GATEWAYS);
  }

  @Test
  void aGatewayThatAsksForItIsLeftOutUntilItStopsAsking() {
    hear(1, Map.of("Feedshift-Avoid", "true"));
    assertThat(preferred(READS)).doesNotContain(1);
    assertThat(preferred(WRITES)).doesNotContain(1);
    assertThat(balancer.isDueACheck(1)).isFalse();
    now += 500 * MILLI;
    assertThat(IntStream.of(0, 1, 1).filter(balancer::isDueACheck)).containsExactly(1);
    hear(1, Map.of());
    assertThat(preferred(READS)).hasSize(GATEWAYS);

    IntStream.range(0, GATEWAYS).forEach(all -> hear(all, Map.of("Feedshift-Avoid", "true")));
    assertThat(preferred(READS)).hasSize(4);
  }

  @Test
  void readsAndWritesKeepToTheirOwnGatewaysWhileEnoughOfThoseAreUp() {
    IntStream.range(0, GATEWAYS)
        .forEach(
            gateway -> hear(gateway, Map.of("Feedshift-Serves", gateway < 4 ? "reads" : "writes")));
    assertThat(preferred(READS)).containsExactly(0, 1, 2, 3);
    assertThat(preferred(WRITES)).containsExactly(4, 5);
    IntStream.of(0, 4).forEach(gateway -> balancer.setDown(gateway, true));
    now += 100 * MILLI;
    assertThat(preferred(READS)).containsExactly(0, 1, 2, 3);
    assertThat(preferred(WRITES)).containsExactly(4, 5);
    IntStream.of(1, 5).forEach(gateway -> balancer.setDown(gateway, true));
    now += 100 * MILLI;
    assertThat(preferred(READS)).hasSize(GATEWAYS);
    assertThat(preferred(WRITES)).hasSize(GATEWAYS);
  }

  @Test
  void eachGatewayGetsAShareThatFollowsItsWeight() {
    hear(1, Map.of("Feedshift-Weights", "reads=50, writes=50"));
    hear(2, Map.of("Feedshift-Weights", "reads=10, writes=10", "Feedshift-Avoid", "true"));
    int[] reads = read(20_000, any -> 8);
    assertThat((double) reads[1] / reads[0]).isBetween(0.35, 0.6);
    assertThat((double) reads[2] / reads[0]).isBetween(0.05, 0.15);
  }

  @Test
  void writesLeaveTheirOwnGatewaysWhenThoseAreStarved() {
    IntStream.range(0, 4).forEach(gateway -> hear(gateway, "reads", 100, 0));
    IntStream.of(4, 5).forEach(gateway -> hear(gateway, "writes", 0, 100));
    now += 1000 * MILLI;
    assertThat(IntStream.range(0, 4).filter(balancer::isDueACheck)).isEmpty();

    IntStream.of(4, 5).forEach(gateway -> hear(gateway, "writes", 0, 0));
    assertThat(IntStream.range(0, 4).filter(balancer::isDueACheck)).hasSize(4);
    IntStream.range(0, 4).forEach(gateway -> hear(gateway, "reads", 100, 100));
    assertThat(preferred(WRITES)).containsExactly(0, 1, 2, 3);
    assertThat(preferred(READS)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aSlowGatewayStaysInWhileTheOthersWantTooLittle() {
    IntStream.of(0, 1, 2)
        .forEach(gateway -> hear(gateway, Map.of("Feedshift-Weights", "reads=50, writes=50")));
    read(900, gateway -> gateway == 5 ? 40 : usual());
    assertThat(preferred(READS)).contains(5);
  }

  @Test
  void weightsThatCannotBeReadCountAsAbsent() {
    for (String header :
        List.of("", "reads=", "reads=-1, writes=0", "reads=0, writes=99999999999")) {
      hear(1, Map.of("Feedshift-Weights", header));
      assertThat(preferred(READS)).hasSize(GATEWAYS);
    }
  }

  private void hear(int gateway, Map<String, String> headers) {
    balancer.heard(gateway, headers::get);
    now += 100 * MILLI;
  }

  private void hear(int gateway, String kind, int reads, int writes) {
    String weights = "reads=" + reads + ", writes=" + writes;
    hear(gateway, Map.of("Feedshift-Serves", kind, "Feedshift-Weights", weights));
  }

  private double usual() {
    return 8 + random.nextExponential() * 2;
  }

  @Test
  void aGatewayInAStallGetsFewReadsAndItsShareAgainAfterwards() {
    readByCost(1000, any -> usual(), any -> 200);
    long end = now + 40 * MILLI;
    IntToDoubleFunction stall = it -> usual() + (it == 2 ? (end - now) / 1e6 : 0);
    // Nothing can show a stall before a read is overdue, which takes about 10 ms.
    readByCost(20, stall, any -> 200);
    assertThat(readByCost(20, stall, any -> 200)[2]).isZero();
    readByCost(1000, any -> usual(), any -> 200);
    assertThat(readByCost(1000, any -> usual(), any -> 200)[2]).isGreaterThan(280);
  }

  @Test
  void aGatewayThatIsTwiceAsSlowGetsFarLessThanHalfAsManyReads() {
    IntToDoubleFunction times = it -> (it == 2 ? 2 : 1) * usual();
    readByCost(1000, times, any -> 200);
    int[] reads = readByCost(5000, times, any -> 200);
    assertThat(reads[2]).isBetween(1, reads[1] / 5);
  }

  @Test
  void aGatewayThatRefusesAtOnceDoesNotDrawTheReads() {
    int[] reads = readByCost(5000, it -> it == 2 ? 0.1 : usual(), it -> it == 2 ? 503 : 200);
    assertThat(reads[2]).isLessThan(50);
  }

  /** Gives 2,000 reads a second to the gateways that promise the least time, and counts them. */
  private int[] readByCost(int millis, IntToDoubleFunction millisAt, IntUnaryOperator statusAt) {
    int[] counts = new int[GATEWAYS];
    for (int i = 0; i < 2 * millis; i++) {
      now += MILLI / 2;
      while (!open.isEmpty() && open.element().endsAt() <= now) {
        OpenRead read = open.remove();
        balancer.readEnded(read.gateway(), read.beganAt(), read.status());
      }
      int best =
          IntStream.range(0, GATEWAYS)
              .boxed()
              .min(Comparator.comparingLong(balancer::expectedReadNanos))
              .orElseThrow();
      counts[best]++;
      long endsAt = now + (long) (millisAt.applyAsDouble(best) * MILLI);
      open.add(new OpenRead(best, balancer.readBegan(best), endsAt, statusAt.applyAsInt(best)));
    }
    return counts;
  }

  /** Reads 2,000 times a second, and counts each gateway's reads. */
  private int[] read(int millis, IntToDoubleFunction millisAt) {
    int[] counts = new int[GATEWAYS];
    for (int i = 0; i < 2 * millis; i++) {
      now += MILLI / 2;
      List<Integer> choices = preferred(READS);
      int gateway = choices.get(i % choices.size());
      counts[gateway]++;
      long took = (long) (millisAt.applyAsDouble(gateway) * MILLI);
      now -= took;
      long beganAt = balancer.readBegan(gateway);
      now += took;
      balancer.readEnded(gateway, beganAt, 200);
    }
    return counts;
  }

  private List<Integer> preferred(Traffic traffic) {
    List<Rank> ranks = balancer.ranks(traffic);
    return IntStream.range(0, GATEWAYS)
        .filter(i -> ranks.get(i) == Rank.PREFERRED)
        .boxed()
        .toList();
  }
}
