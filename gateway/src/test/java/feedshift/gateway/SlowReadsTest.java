package feedshift.gateway;

import static feedshift.gateway.Fixtures.checkin;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import feedshift.gateway.SimulatedGateway.Reply;
import feedshift.gateway.read.ReadTimes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slow read's answer says where its time went. */
class SlowReadsTest {
  private final SimulatedGateway sim = new SimulatedGateway(1);

  @BeforeEach
  void post() {
    sim.write(checkin(1, 1));
    sim.cluster.show();
    sim.moveToRowStore();
    sim.get("/v1/users/1/feed");
  }

  @Test
  void aQuickReadHasNoHeader() {
    assertThat(sim.get("/v1/users/1/feed").headers()).doesNotContainKey(ReadTimes.HEADER);
  }

  @Test
  void slowStoresAreChargedForTheRowAndTheGather() {
    delay(Fixtures.ROWS);
    Map<String, Double> stages = stagesOf(sim.get("/v1/users/1/feed"));
    assertThat(stages.get("row")).isCloseTo(40, within(5.0));
    assertThat(stages.get("gather")).isCloseTo(40, within(5.0));
  }

  @Test
  void slowControlIsChargedForTheCut() {
    delay(Fixtures.QUORUM);
    assertThat(stagesOf(sim.get("/v1/users/1/counters")).get("cut")).isCloseTo(40, within(5.0));
  }

  @Test
  void aWaitForAWriteToShowIsChargedToALaterCut() {
    sim.write(checkin(1, 2));
    sim.cluster.ownWritesWaitFor = 2;
    assertThat(stagesOf(sim.getBeforeCut("/v1/users/1/feed")).get("later_cut")).isGreaterThan(90);
  }

  private void delay(int[] nodes) {
    for (int node : nodes) {
      sim.world.setDelay(node, Fixtures.GATEWAY, Duration.ofMillis(40), Duration.ZERO);
    }
  }

  /** Also checks that the stages add up to the whole. */
  private static Map<String, Double> stagesOf(Reply reply) {
    Map<String, Double> stages =
        Arrays.stream(reply.headers().getOrDefault(ReadTimes.HEADER, "").split(", ", -1))
            .map(stage -> stage.split(";dur=", -1))
            .collect(Collectors.toMap(stage -> stage[0], stage -> Double.valueOf(stage[1])));
    assertThat(stages.values().stream().mapToDouble(ms -> ms).sum())
        .isCloseTo((double) reply.millis(), within(1.5));
    return stages;
  }
}
