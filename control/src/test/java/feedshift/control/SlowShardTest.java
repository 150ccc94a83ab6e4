package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.StoreReport;
import feedshift.core.api.FlowApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowShardTest {
  private final Bench bench = new Bench(Layouts.withListNodes(20, 20));

  @Test
  void oneShardInTwentyThatTrailsHoldsImportsBackAndNoLiveWrite() {
    assertThat(holdsImportsBack()).isFalse();
    StoreReport stuck = bench.store(LIST).report();
    bench.frozen.add(LIST);
    for (int step = 0; step < 36; step++) {
      bench.controller.heard(LIST, stuck, bench.now);
      bench.run(50);
    }

    assertThat(bench.visible).isEqualTo(stuck.knownCut());
    assertThat(holdsImportsBack()).isTrue();
    assertThat(bench.status().gate()).isEqualTo(FlowApi.WriteGate.OPEN);
  }

  @Test
  void aNodeThatReportsAndStandsStillStopsWritesOnlyBriefly() {
    Bench small = new Bench(Layouts.withListNodes(8, 8));
    StoreReport stuck = small.store(LIST).report();
    small.frozen.add(LIST);
    report(small, stuck, 3000);
    assertThat(holdsLiveWrites(small)).isTrue();

    report(small, stuck, 2000);
    assertThat(holdsLiveWrites(small)).isFalse();
    report(small, stuck, 600_000);
    assertThat(holdsLiveWrites(small)).isFalse();
    assertThat(small.status().batchCutback()).as("they keep to the peak").isPositive();
    assertThat(small.controller.flow().paceBulk(new FlowApi.BulkReport(0, true)).lagMillis())
        .as("an import crawls on")
        .isBetween(1000L, 2000L);
    assertThat(small.status().lagMillis()).as("operators see it").isGreaterThan(60_000);
  }

  @ParameterizedTest
  @CsvSource({"100, false", "600, true"})
  void aNodeThatStoodStillHoldsWritesAgainUnlessItGains(long millisPerCut, boolean holds) {
    Bench small = new Bench(Layouts.withListNodes(8, 8));
    small.listMillisPerCut = Long.MAX_VALUE;
    small.run(60_000);
    small.listMillisPerCut = millisPerCut;
    small.run(10_000);

    assertThat(small.status().lagMillis()).isGreaterThan(10_000);
    assertThat(holdsLiveWrites(small)).isEqualTo(holds);
  }

  private static void report(Bench bench, StoreReport report, long millis) {
    for (long end = bench.now + millis; bench.now < end; bench.run(50)) {
      bench.controller.heard(LIST, report, bench.now);
    }
  }

  @Test
  void aCloggedListNodeSlowsImportsAlthoughItKeepsUp() {
    Bench small = new Bench();
    small.store(Layouts.LIST).isClogged = true;
    small.run(200);
    var report = new FlowApi.BulkReport(0, true);
    assertThat(small.controller.flow().paceBulk(report).lagMillis()).isGreaterThanOrEqualTo(1000);
    assertThat(small.controller.flow().trailing())
        .as("as the other side hears")
        .isGreaterThanOrEqualTo(1000);
    assertThat(holdsLiveWrites(small)).isFalse();

    small.store(Layouts.LIST).isClogged = false;
    small.run(1000);
    assertThat(small.controller.flow().paceBulk(report).lagMillis()).isLessThan(500);
  }

  private static boolean holdsLiveWrites(Bench bench) {
    return bench.status().gate().largestLiveNanos() < FlowApi.LARGEST_LIVE_NANOS;
  }

  private boolean holdsImportsBack() {
    FlowApi.BulkPace pace = bench.controller.flow().paceBulk(new FlowApi.BulkReport(0, true));
    return pace.lagMillis() > pace.windowMillis();
  }
}
