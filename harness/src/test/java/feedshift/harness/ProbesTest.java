package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ProbesTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final List<String> NO_CUT = List.of();
  private static final List<String> LONG_CUT = List.of("cut 1800000000", "healed 1800000030");
  private static final FaultCosts.Outage OUTAGE = new FaultCosts.Outage(0, 30_000_000_000L);

  @Test
  void aLateAnswerThatSaysSoIsWrongOnlyPastItsDeadline() throws IOException {
    Probes.Outcome outcome = probeLatePost(Map.of("Feedshift-Behind", "4"));
    assertThat(wrong(outcome, NO_CUT)).isEqualTo(Map.of("behind", 1L));
    assertThat(wrong(outcome, LONG_CUT)).isEmpty();
    assertThat(wrong(outcome, NO_CUT, OUTAGE)).isEmpty();
  }

  @Test
  void noPartitionExcusesALateAnswerThatDoesNotSaySo() throws IOException {
    Probes.Outcome outcome = probeLatePost(Map.of());
    assertThat(wrong(outcome, NO_CUT)).isEqualTo(Map.of("stale", 1L));
    assertThat(wrong(outcome, LONG_CUT)).isEqualTo(Map.of("stale", 1L));
    assertThat(wrong(outcome, NO_CUT, OUTAGE)).isEqualTo(Map.of("stale", 1L));
  }

  /** The other data center's outcome for a post that shows only after it was missed too late. */
  private static Probes.Outcome probeLatePost(Map<String, String> headers) throws IOException {
    try (MockCluster cluster = new MockCluster();
        Rig rig = MockCluster.quietRig(cluster.file())) {
      PlanOptions options = new PlanOptions();
      new CommandLine(options).parseArgs("--fraction", "0.00004");
      Plan plan = options.plan();
      Workload workload = new Workload(1, plan.scale(), List.of());
      long position = 0;
      while (workload.kindAt(position) != Kind.POST) {
        position++;
      }
      EventWriter writer = new EventWriter(workload);
      writer.write(0, position);
      cluster.store.save(Json.MAPPER.readTree(writer.take()));
      int post = (int) workload.numberAt(0, position);

      Lane lane =
          new Lane(
              rig,
              workload,
              plan,
              Swell.of(plan, 0),
              new Share(0, 0, 1),
              0,
              System.nanoTime(),
              rig.nextLoop());
      cluster.headers = headers;
      cluster.hidesPosts = () -> lane.now() < Duration.ofMillis(4500).toNanos();
      CompletableFuture<Probes.Outcome> away = new CompletableFuture<>();
      lane.loop().execute(() -> new Probes(lane, away::complete).onPostSaved(post));
      assertThat(away.join().found()).isTrue();
      return away.join();
    }
  }

  private static Map<String, Long> wrong(
      Probes.Outcome outcome, List<String> link, FaultCosts.Outage... outages) {
    try (Rig rig = MockCluster.quietRig(new ClusterFile("", "", List.of()))) {
      Partitions apart = new Partitions(link, START_MS);
      List.of(outages).forEach(apart::add);
      apart.judge(List.of(outcome), rig);
      return rig.findings().summary().wrong();
    }
  }
}
