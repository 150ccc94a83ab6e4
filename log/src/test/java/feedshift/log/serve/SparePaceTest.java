package feedshift.log.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import feedshift.runtime.CpuTimes;
import org.junit.jupiter.api.Test;

class SparePaceTest {
  private static final long SECOND = 1_000_000_000;

  private CpuTimes times = new CpuTimes(1000, 1000, 0);
  private long now;
  private final SparePace pace = new SparePace(() -> times, now);

  @Test
  void itFollowsTheIdleShareWithinSecondsButNeverStops() {
    assertThat(after(3, 60)).isCloseTo(0.6, within(0.02));
    assertThat(after(3, 20)).isCloseTo(0.2, within(0.02));
    assertThat(after(3, 0)).isEqualTo(SparePace.LEAST);
    assertThat(after(3, 45)).isCloseTo(0.45, within(0.02));
  }

  @Test
  void eachReplayBeginsAtTheUsualPace() {
    assertThat(pace.at(now)).isEqualTo(SparePace.USUAL);
    assertThat(after(10, 100)).isGreaterThan(0.9);
    times = new CpuTimes(times.total() + 6000, times.idle() + 6000, 0);
    assertThat(pace.at(now + 60 * SECOND)).isEqualTo(SparePace.USUAL);
  }

  @Test
  void aMachineThatDoesNotTellKeepsTheUsualPace() {
    SparePace blind = new SparePace(() -> CpuTimes.UNKNOWN, 0);
    for (int second = 0; second < 10; second++) {
      assertThat(blind.at(second * SECOND)).isEqualTo(SparePace.USUAL);
    }
  }

  private double after(int seconds, int idlePercent) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      now += SECOND / 10;
      times = new CpuTimes(times.total() + 100, times.idle() + idlePercent, 0);
      var _ = pace.at(now);
    }
    return pace.at(now);
  }
}
