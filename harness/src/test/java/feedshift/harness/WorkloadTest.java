package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final Scale SCALE = Scale.ofFraction(1 / 200.0);
  private static final Round ROUND = new Round(1_800_000_000_000L, 1000, 200, true);

  private final Workload history = new Workload(3, SCALE, List.of());
  private final Workload workload = new Workload(3, SCALE, List.of(ROUND));

  @Test
  void fullScaleHasTheStatedCounts() {
    Workload full = new Workload(1, Scale.ofFraction(1), List.of());
    assertThat(List.of(full.scale().users(), full.scale().actives(), full.scale().restaurants()))
        .containsExactly(40_000_000, 7_000_000, 2_000_000);
    assertThat(Arrays.stream(Kind.values()).map(full::count))
        .containsExactly(45_000_000L, 300_000_000L, 0L, 2_000_000L, 1_000_000L, 400_000_000L, 0L);
  }

  @Test
  void historyFansOutToItsShareOfTwoBillionEntries() {
    int[] followers = new int[SCALE.users()];
    long[] pairs = new long[(int) history.count(Kind.FOLLOW)];
    for (int follow = 0; follow < pairs.length; follow++) {
      followers[history.subject(Kind.FOLLOW, follow)]++;
      pairs[follow] =
          (long) history.actor(Kind.FOLLOW, follow) << 32 | history.subject(Kind.FOLLOW, follow);
    }
    Arrays.sort(pairs);
    assertThat(IntStream.range(1, pairs.length).filter(i -> pairs[i] == pairs[i - 1]).count())
        .isZero();
    BitSet deleted = new BitSet();
    LongStream.range(0, history.count(Kind.DELETE))
        .forEach(n -> deleted.set(history.subject(Kind.DELETE, n)));
    long entries =
        IntStream.range(0, (int) history.count(Kind.POST))
            .filter(post -> !deleted.get(post))
            .mapToLong(post -> 1 + followers[history.actor(Kind.POST, post)])
            .sum();
    assertThat(entries / SCALE.fraction()).isCloseTo(2e9, withinPercentage(1.5));
    int[] sorted = Arrays.stream(followers, 0, SCALE.actives()).sorted().toArray();
    double logNormalMedian = 44.5 / Math.exp(1.2 * 1.2 / 2);
    assertThat((double) sorted[sorted.length / 2]).isCloseTo(logNormalMedian, withinPercentage(10));
    assertThat(followers[0]).isCloseTo(500, withinPercentage(20));
  }

  @Test
  void liveEventsKeepTheirSharesAndOnePercentAreLate() {
    Map<Counter, Double> percent = new TreeMap<>();
    int late = 0;
    for (long i = 0; i < ROUND.events(); i++) {
      Kind kind = workload.kindAt(history.length() + i);
      long number = workload.numberAt(1, history.length() + i);
      percent.merge(workload.counter(kind, number), 100.0 / ROUND.events(), Double::sum);
      long delay = ROUND.startMs() + i - workload.time(kind, number);
      assertThat(delay).isBetween(0L, 60_000L);
      assertThat(workload.actor(kind, number) % 2).isEqualTo(1);
      late += delay > 0 ? 1 : 0;
    }
    assertThat(percent.values().stream().mapToDouble(p -> p).toArray())
        .containsExactly(new double[] {1, 1.5, 2.5, 88, 4, 0.6, 0.4, 1.5, 0.5}, within(0.1));
    assertThat(late).isCloseTo(2000, withinPercentage(10));
  }

  @Test
  void liveDeletesHitOldAndNewPostsButNoPermanentOne() {
    int[] targets =
        LongStream.range(history.count(Kind.DELETE), workload.count(Kind.DELETE))
            .mapToInt(n -> workload.subject(Kind.DELETE, n))
            .toArray();
    assertThat(Arrays.stream(targets).boxed())
        .noneMatch(Workload::isPermanent)
        .anyMatch(post -> post < history.count(Kind.POST) / 10)
        .anyMatch(post -> post > history.count(Kind.POST));
  }

  @Test
  void zipfFollowsItsLaw() {
    int size = 10_000;
    Zipf zipf = new Zipf(size);
    int[] hits = new int[size];
    IntStream.range(0, 1_000_000).forEach(i -> hits[zipf.rank(new Dice(1).roll(i))]++);
    assertThat((double) hits[1] / hits[19]).isCloseTo(Math.pow(10, 0.9), withinPercentage(10));
  }

  @Test
  void idsAreRandomAndLeadBackToTheirPosts() {
    for (int post = 0; post < 1000; post++) {
      assertThat(workload.eventId(Kind.POST, post)).isGreaterThan(1L << 40);
      assertThat(workload.postWithId(workload.eventId(Kind.POST, post))).isEqualTo(post);
      assertThat(workload.postWithId(workload.eventId(Kind.LIKE, post))).isEqualTo(-1);
    }
  }
}
