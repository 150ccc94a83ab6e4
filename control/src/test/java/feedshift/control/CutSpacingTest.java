package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CutSpacingTest {
  private final Bench bench = new Bench();

  @Test
  void aStoreThatNeedsThreeIntervalsForACutStaysClose() {
    bench.listMillisPerCut = 150;
    for (int second = 0; second < 20; second++) {
      bench.run(1000);
      assertThat(bench.controller.lagMillis()).isLessThan(1000);
    }
  }

  @Test
  void cutsComeAtTheFullRateOnceItKeepsUp() {
    bench.listMillisPerCut = 150;
    bench.run(5000);
    bench.listMillisPerCut = 0;
    bench.run(1000);
    long before = bench.ledger.newest().number();
    bench.run(1000);
    assertThat(bench.ledger.newest().number() - before).isEqualTo(20);
  }
}
