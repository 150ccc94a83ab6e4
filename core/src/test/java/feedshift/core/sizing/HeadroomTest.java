package feedshift.core.sizing;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.CpuTimes;
import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine of three cores, whose kernel counts a hundred ticks a second on each. */
class HeadroomTest {
  private static final int TICKS_IN_50_MILLIS = 15;

  private final SplittableRandom random = new SplittableRandom(1);
  private long now;
  private CpuTimes times = new CpuTimes(1, 1, 0);
  private Headroom headroom = new Headroom(() -> now, () -> times);
  private DoubleSummaryStatistics idle = new DoubleSummaryStatistics();

  /**
   * Runs periods of 250 ms, and returns their paces.
   *
   * @param cost the share of the machine that the work takes at full pace, or 0 for no work
   */
  private DoubleSummaryStatistics run(int periods, double cost, DoubleSupplier requests) {
    DoubleSummaryStatistics paces = new DoubleSummaryStatistics();
    idle = new DoubleSummaryStatistics();
    for (int period = 0; period < periods; period++) {
      double busy = requests.getAsDouble();
      for (int part = 0; part < 5; part++) {
        double pace = cost == 0 ? 0 : headroom.pace();
        paces.accept(pace);
        idle.accept(Math.max(0, 1 - busy - pace * cost));
        for (int tick = 0; tick < TICKS_IN_50_MILLIS; tick++) {
          double draw = random.nextDouble();
          boolean isIdle = draw >= busy + pace * cost;
          times =
              new CpuTimes(
                  times.total() + 1,
                  times.idle() + (isIdle ? 1 : 0),
                  times.background() + (!isIdle && draw >= busy ? 1 : 0));
        }
        now += 50_000_000;
      }
    }
    return paces;
  }

  @Test
  void chanceAndLoneHiccupsCostLittle() {
    run(20, 0.2, () -> 0.3);
    DoubleSummaryStatistics paces = run(1000, 0.2, () -> random.nextInt(20) == 0 ? 1 : 0.3);
    assertThat(paces.getMin()).isGreaterThan(0.5);
    assertThat(paces.getAverage()).isGreaterThan(0.85);
  }

  @Test
  void startsGentlyAndSoonReachesFullPace() {
    for (int move = 0; move < 2; move++) {
      run(100, 0, () -> 0.3);
      assertThat(headroom.pace()).isEqualTo(Headroom.START);
      run(24, 0.1, () -> 0.2);
      assertThat(headroom.pace()).isEqualTo(1);
    }
  }

  @Test
  void workThatNeedLeaveOnlyAFifthIdleTakesTheRest() {
    headroom = new Headroom(() -> now, () -> times, 0.2);
    run(40, 0.9, () -> 0.3);
    run(200, 0.9, () -> 0.3);
    assertThat(idle.getAverage()).isBetween(0.17, 0.23);
  }

  @Test
  void findsThePaceThatTheMachineAllows() {
    run(40, 0.9, () -> 0.3);
    DoubleSummaryStatistics paces = run(200, 0.9, () -> 0.3);
    assertThat(paces.getMin()).isGreaterThan(0.25);
    assertThat(paces.getMax()).isLessThan(0.7);
    assertThat(idle.getAverage()).isBetween(0.3, 0.37);
  }

  /** Nothing is learned from before the move, so a slow second then excuses nothing. */
  @Test
  void workThatFillsTheMachineSoonFallsToTheFloorAndResumesWhenThereIsRoom() {
    run(4, 0, () -> 1);
    run(20, 0, () -> 0.3);
    assertThat(run(12, 8, () -> 0.3).getMin()).isEqualTo(Headroom.FLOOR);
    run(8, 0.1, () -> 0.2);
    assertThat(headroom.pace()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.6, 0.7})
  void aMachineThatIsBusyWithoutTheMoveStillGivesItAPart(double requests) {
    run(40, 0.12, () -> requests);
    assertThat(run(200, 0.12, () -> requests).getAverage()).isGreaterThan(0.5);
    assertThat(idle.getAverage()).isGreaterThan(0.7 * (1 - requests));
  }
}
