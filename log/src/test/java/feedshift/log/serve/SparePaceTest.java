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
  void itRisesOnlyWhileHalfOfTheMachineIsIdleAndFallsFaster() {
    assertThat(after(10, 45)).isEqualTo(SparePace.LEAST);
    assertThat(after(2, 60)).isStrictlyBetween(SparePace.LEAST, SparePace.MOST);
    assertThat(after(2, 60)).isEqualTo(SparePace.MOST);
    assertThat(after(2, 30)).isCloseTo(SparePace.LEAST, within(1e-9));
  }

  @Test
  void eachReplayBeginsAtTheLeastPace() {
    assertThat(pace.at(now)).isEqualTo(SparePace.LEAST);
    assertThat(after(10, 100)).isEqualTo(SparePace.MOST);
    times = new CpuTimes(times.total() + 6000, times.idle() + 6000, 0);
    assertThat(pace.at(now + 60 * SECOND)).isEqualTo(SparePace.LEAST);
  }

  @Test
  void aMachineThatDoesNotTellKeepsTheLeastPace() {
    SparePace blind = new SparePace(() -> CpuTimes.UNKNOWN, 0);
    for (int second = 0; second < 10; second++) {
      assertThat(blind.at(second * SECOND)).isEqualTo(SparePace.LEAST);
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
