package feedshift.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import feedshift.harness.Measurements.Metric;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class FaultCostsTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long SECOND = 1_000_000_000;

  private final Measurements measurements = new Measurements();
  private final FaultCosts costs = new FaultCosts(measurements, START_MS);

  @Test
  void aSpellBridgesShortGapsAndKeepsToItsDataCenter() {
    measurements.record(Metric.PAGE, 0, 1, SECOND);
    measurements.record(Metric.PAGE, 0, 3, Measurements.FAILED_NANOS, 7);
    measurements.record(Metric.FAILED_WRITE, 0, 6, 0);
    measurements.record(Metric.COUNTER_READ, 0, 10, Measurements.FAILED_NANOS);
    measurements.record(Metric.BEHIND, 1, 4, SECOND / 4);

    JsonNode spells = costs.spells(20);
    assertThat(spells.findValuesAsString("dc")).containsExactly("east", "west", "east");
    assertThat(spells.findValuesAsString("from_s")).containsExactly("3", "4", "10");
    assertThat(spells.findValuesAsString("to_s")).containsExactly("7", "5", "11");
    assertThat(spells.findValuesAsString("failed_reads")).containsExactly("7", "0", "1");
    assertThat(spells.findValuesAsString("failed_writes")).containsExactly("1", "0", "0");
    assertThat(spells.at("/1/behind_until_unix_ms").asLong())
        .isCloseTo(START_MS + 4250, within(3L));
  }

  @Test
  void aPartitionHasCaughtUpWithTheLastAnswerThatWasBehindOnEitherSide() {
    measurements.record(Metric.BEHIND, 0, 71, SECOND / 2);
    measurements.record(Metric.BEHIND, 1, 73, SECOND / 2);
    measurements.record(Metric.ACK, 0, 9, 5 * SECOND);
    measurements.record(Metric.ACK, 0, 72, SECOND / 2);
    PlannedFault partition = PlannedFault.parse("partition").getFirst();
    var played =
        new FaultPlayer.Played(
            partition, "", 0.5, 10 * SECOND, 70 * SECOND, 75 * SECOND, 80 * SECOND);

    JsonNode fault = costs.of(List.of(played)).get(0);
    assertThat(fault.path("catch_up_s").asDouble()).isCloseTo(3.5, within(0.01));
    assertThat(fault.at("/east/write_pause_ms").asDouble()).isCloseTo(500, within(5.0));
    assertThat(fault.at("/west/write_pause_ms").asDouble()).isZero();
  }

  @Test
  void onlyASideThatServesNothingIsDown() {
    for (int second = 0; second < 30; second++) {
      boolean isDown = second >= 10 && second < 20;
      measurements.record(Metric.PAGE, 0, second, isDown ? Measurements.FAILED_NANOS : 1);
      measurements.record(Metric.PAGE, 1, second, Measurements.FAILED_NANOS, 9);
      measurements.record(Metric.COUNTER_READ, 1, second, 1);
    }
    measurements.record(Metric.PAGE, 0, 21, Measurements.FAILED_NANOS);

    assertThat(costs.outages(30)).containsExactly(new FaultCosts.Outage(9 * SECOND, 21 * SECOND));
  }

  @Test
  void aPowerCutCountsFromTheStartAndAZoneFromItsLoss() {
    measurements.record(Metric.FAILED_READ_DUE, 0, 27, SECOND / 2);
    measurements.record(Metric.FAILED_READ_DUE, 0, 51, 0);
    measurements.record(Metric.FAILED_WRITE_SENT, 1, 52, SECOND / 2);
    List<PlannedFault> faults = PlannedFault.parse("power-cut,zone:5");

    JsonNode played =
        costs.of(
            List.of(
                new FaultPlayer.Played(
                    faults.get(0), "", 1, 10 * SECOND, 20 * SECOND, 0, 40 * SECOND),
                new FaultPlayer.Played(
                    faults.get(1), "", 1, 50 * SECOND, 55 * SECOND, 0, 70 * SECOND)));
    assertThat(played.findValuesAsString("fault")).containsExactly("power-cut", "zone");
    assertThat(played.at("/0/reads_back_s").asDouble()).isCloseTo(7.5, within(0.01));
    assertThat(played.at("/1/last_failed_call_s").asDouble()).isCloseTo(2.5, within(0.01));
  }

  @Test
  void anyListOfFaultsIsReadAsItWasMeant() {
    List<PlannedFault> all = PlannedFault.parse("all");
    assertThat(all).hasSize(16).doesNotHaveDuplicates();
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 200; run++) {
      List<PlannedFault> meant =
          random
              .ints(random.nextInt(1, 6), 0, all.size())
              .mapToObj(all::get)
              .map(any ->
                  new PlannedFault(
                      any.harm(), any.role(), Duration.ofSeconds(random.nextInt(1, 301))))
              .toList();
      String text =
          meant.stream()
              .map(fault -> fault.name() + ":" + fault.length().toSeconds())
              .collect(Collectors.joining(random.nextBoolean() ? "," : ", "));
      assertThat(PlannedFault.parse(text)).isEqualTo(meant);
    }
    for (String bad : List.of("", "kill", "kill-hub", "partition:0", "kill-log,", "kill-row:301")) {
      assertThatThrownBy(() -> PlannedFault.parse(bad)).as(bad).isInstanceOf(RunFailed.class);
    }
  }
}
