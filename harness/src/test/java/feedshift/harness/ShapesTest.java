package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ShapesTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final Scale BOX = Scale.ofFraction(1 / 20.0);

  /** The checksum is of what release 0.1.0 sent, so that runs of all releases can be compared. */
  @Test
  void theStandardShapeSendsWhatItAlwaysHas() {
    Workload workload = new Workload(7, new Scale(40), List.of(new Round(START_MS, 500, 9, true)));
    EventWriter writer = new EventWriter(workload);
    for (long position = 0; position < workload.length(); position++) {
      writer.write(0, position);
      writer.write(1, position);
    }
    CRC32C crc = new CRC32C();
    crc.update(writer.take());
    assertThat(crc.getValue()).isEqualTo(1498338129L);
  }

  @Test
  void starsHaveTheirWholeSizeAtBoxScale() {
    Workload plain = new Workload(1, BOX, List.of());
    Workload stars = new Workload(1, BOX, Shape.STARS, List.of());
    long[] followers =
        LongStream.range(plain.count(Kind.FOLLOW), stars.count(Kind.FOLLOW))
            .filter(follow -> stars.subject(Kind.FOLLOW, follow) == BOX.users())
            .map(follow -> stars.actor(Kind.FOLLOW, follow))
            .sorted()
            .distinct()
            .toArray();
    assertThat(followers.length).isEqualTo(1_000_000);
    Map<Integer, Long> posts =
        LongStream.range(plain.count(Kind.POST), stars.count(Kind.POST))
            .boxed()
            .collect(Collectors.groupingBy(n -> stars.actor(Kind.POST, n), Collectors.counting()));
    assertThat(posts.values()).containsExactly(200_000L, 200_000L);
    assertThat(new Workload(2, BOX, Shape.STARS, List.of()).sideStreams().getLast().pace())
        .isNotEqualTo(stars.sideStreams().getLast().pace());
  }

  @Test
  void aSideStreamsEventsDoNotDependOnHowLongTheRoundTurnsOutToBe() {
    List<Long> few = List.of(0L, 0L, 700L, 700L, 700L, 700L);
    List<Long> many = List.of(0L, 0L, 9000L, 8000L, 7000L, 6000L);
    Scale scale = new Scale(300);
    Workload cut =
        new Workload(1, scale, Shape.STARS, List.of(new Round(START_MS, 9, 1, true, few)));
    Workload open =
        new Workload(1, scale, Shape.STARS, List.of(new Round(START_MS, 9, 50, false, many)));
    EventWriter one = new EventWriter(cut);
    EventWriter other = new EventWriter(open);
    for (int side = 0; side < few.size(); side++) {
      for (long position = 0; position < cut.sideLength(side); position++) {
        one.writeSide(side, 1, position);
        other.writeSide(side, 1, position);
      }
    }
    assertThat(one.take()).isEqualTo(other.take());
    for (int post = 0; post < cut.count(Kind.POST); post++) {
      assertThat(cut.postWithId(cut.eventId(Kind.POST, post))).isEqualTo(post);
    }
  }

  @Test
  void anAppsLoadSwellsAndShiftsAroundItsMean() {
    for (int seed = 0; seed < 50; seed++) {
      Plan plan =
          CommandLine.populateCommand(new PlanOptions(), "--shape", "app", "--seed", "" + seed)
              .plan();
      Swell east = Swell.of(plan, 0);
      Swell west = Swell.of(plan, 1);
      double mostTotal = 0;
      double mostApart = 0;
      for (int second = 0; second < 300; second++) {
        assertThat(east.at(second)).isBetween(0.3, east.peak());
        assertThat(east.aheadAt(second)).isLessThan(Swell.MOST_AHEAD_S);
        assertThat(east.aheadAt(second + 0.5) - east.aheadAt(second - 0.5))
            .isCloseTo(east.at(second) - 1, within(0.01));
        mostTotal = Math.max(mostTotal, east.at(second) + west.at(second));
        mostApart = Math.max(mostApart, east.at(second) - west.at(second));
      }
      assertThat(mostTotal).isGreaterThan(2.45);
      assertThat(mostApart).isGreaterThan(0.35);
    }
  }

  @Test
  void aPartitionExcusesStalenessOnlyUntilTenSecondsAfterItHeals() {
    assertThat(stale(probe(105, 139))).isZero();
    assertThat(stale(probe(99, 139))).isZero();
    assertThat(stale(probe(135, 139))).isZero();
    assertThat(stale(probe(105, 141))).isOne();
    assertThat(stale(probe(96, 101))).isOne();
    assertThat(stale(probe(150, 154))).isOne();
    try (Rig rig = MockCluster.quietRig(new ClusterFile("", "", List.of()))) {
      assertThat(partition().judge(List.of(probe(105, 133), probe(50, 51)), rig)).isEqualTo(3);
      assertThat(rig.measurements().spread(Measurements.Metric.VISIBLE_AWAY, 0, 0, 200).count())
          .isOne();
    }
    assertThatThrownBy(() -> new Partitions(List.of("healed 1800000001"), START_MS))
        .hasMessageContaining("cut UNIX_SECONDS");
  }

  private static Partitions partition() {
    return new Partitions(List.of("cut 1800000100", "", "healed 1800000130.0"), START_MS);
  }

  private static Probes.Outcome probe(long savedS, long missedS) {
    long missed = missedS * 1_000_000_000;
    return new Probes.Outcome("/", 0, 1, savedS * 1_000_000_000, missed, 0, missed, true);
  }

  private static long stale(Probes.Outcome probe) {
    try (Rig rig = MockCluster.quietRig(new ClusterFile("", "", List.of()))) {
      partition().judge(List.of(probe), rig);
      return rig.findings().wrong();
    }
  }
}
