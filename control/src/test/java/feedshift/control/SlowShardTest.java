package feedshift.control;

import static feedshift.control.Layouts.LIST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.StoreReport;
import feedshift.core.api.FlowApi;
import org.junit.jupiter.api.Test;

class SlowShardTest {
  private final Bench bench = new Bench(Layouts.withListNodes(20, 20));

  @Test
  void oneShardInTwentyThatTrailsHoldsImportsBackAndNoLiveWrite() {
    long free = importsNanosPerPost();
    StoreReport stuck = bench.store(LIST).report();
    bench.frozen.add(LIST);
    for (int step = 0; step < 36; step++) {
      bench.controller.heard(LIST, stuck, bench.now);
      bench.run(50);
    }

    assertThat(bench.visible).isEqualTo(stuck.knownCut());
    assertThat(importsNanosPerPost()).isGreaterThan(20 * free);
    assertThat(bench.status().gate()).isEqualTo(FlowApi.WriteGate.OPEN);
  }

  private long importsNanosPerPost() {
    var report = new FlowApi.BulkReport(0, true, 0);
    return bench.controller.flow().paceBulk(report).nanosPerUnit()[0];
  }
}
