package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.harness.Measurements.Metric;
import feedshift.harness.Relief.Condition;
import feedshift.harness.Relief.Handover;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

class HandoversTest {
  @Test
  void aStarvedMachinesLanesGoToDifferentMachinesOfItsDataCenter() {
    List<Handover> plan =
        Relief.plan(
            List.of(machine(0, 0, 0.01), machine(1, 0, 0.4), machine(2, 0, 0), machine(3, 1, 0)),
            7);
    assertThat(plan)
        .containsExactly(
            new Handover(1, 2, new Stint(new Share(0, 2, 8), 7)),
            new Handover(1, 0, new Stint(new Share(0, 3, 8), 7)));
  }

  @Test
  void nobodyIsRelievedWhenAllAreAboutAsLateOrHardlyLateAtAll() {
    assertThat(Relief.plan(List.of(machine(0, 0, 0.3), machine(1, 0, 0.5)), 1)).isEmpty();
    assertThat(Relief.plan(List.of(machine(0, 0, 0), machine(1, 0, 0.015)), 1)).isEmpty();
  }

  @Test
  void theWorstIsRelievedFirstAndNoMachineSendsMoreThanTwoShares() {
    List<Handover> plan =
        Relief.plan(List.of(machine(0, 0, 0), machine(1, 0, 0.3), machine(2, 0, 0.5)), 1);
    assertThat(plan).hasSize(2).allMatch(handover -> handover.from() == 2 && handover.to() == 0);
  }

  @Test
  void aMachineThatHelpsKeepsItsOwnShare() {
    List<Handover> plan =
        Relief.plan(
            List.of(machine(0, 0, 0), machine(1, 0, 0.1), machine(2, 0, 0.5), machine(3, 0, 0.6)),
            1);
    assertThat(plan).hasSize(4).noneMatch(handover -> handover.from() == 1);
  }

  @Test
  @Timeout(120)
  void everyEventIsSentThoughAStarvedMachinePassesItsShareOn() throws IOException {
    PlanOptions options = new PlanOptions();
    new CommandLine(options)
        .parseArgs("--fraction=0.00004", "--rate-factor=50", "--page-factor=20", "--warm-up-s=1");
    Plan plan = options.plan();
    Workload workload =
        new Workload(1, plan.scale(), List.of(new Round(1_800_000_000_000L, 300, 100, true)));
    long first = plan.scale().historyEvents();
    InetSocketAddress address = freeAddress();
    try (MockCluster cluster = new MockCluster();
        Rig sound = MockCluster.quietRig(cluster.file());
        Rig starved = MockCluster.quietRig(cluster.file())) {
      CompletableFuture<Team> joining =
          CompletableFuture.supplyAsync(
              () -> meet(1, address, starved), task -> new Thread(task).start());
      starved
          .loops()
          .forEach(loop -> {
            var _ =
                loop.scheduleWithFixedDelay(
                    () -> Threads.sleep(Duration.ofMillis(60)), 0, 10, TimeUnit.MILLISECONDS);
          });
      try (Team leader = meet(0, address, sound);
          Team follower = joining.join()) {
        long origin = System.nanoTime();
        Traffic.Reach reach;
        try (Traffic one = new Traffic(sound, workload, plan, leader, first, origin);
            Traffic other = new Traffic(starved, workload, plan, follower, first, origin)) {
          while (starved.measurements().spread(Metric.PASSED_STINT, 0, 0, 120).count() < 8) {
            one.checkRunning();
            other.checkRunning();
            Threads.sleep(Duration.ofMillis(50));
          }
          reach = one.stop().with(other.stop());
        }
        assertThat(reach.low() - first).as("what was sent without a gap").isGreaterThan(500);
        Loader.send(sound, workload, Team.alone().shares(), reach.low(), reach.high());
        assertThat((long) cluster.store.size()).isEqualTo(2 * (reach.high() - first));
      }
    }
  }

  private static Team meet(int part, InetSocketAddress address, Rig rig) {
    return Team.meet(new Team.Member(part, 2, List.of(0, 1)), address, "admin", rig.progress());
  }

  private static InetSocketAddress freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
    }
  }

  private static Condition machine(int part, int dc, double late) {
    return new Condition(
        part, late, IntStream.of(0, 1).mapToObj(i -> new Share(dc, 2 * part + i, 8)).toList());
  }
}
