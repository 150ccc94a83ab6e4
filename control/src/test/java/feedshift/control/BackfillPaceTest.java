package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.BackfillPace.Work;
import feedshift.core.ControlApi.GatewayReport;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class BackfillPaceTest {
  private final BackfillPace throttle = new BackfillPace();
  private final SplittableRandom random = new SplittableRandom(1);

  /** Runs periods with log-normal acks, and returns the lowest pace. */
  private double run(int periods, Work work, int requests, DoubleSupplier medianMicros) {
    double lowest = 1;
    for (int period = 0; period < periods; period++) {
      int[] acks = new int[GatewayReport.BUCKETS];
      double median = medianMicros.getAsDouble();
      for (int i = 0; i < requests; i++) {
        acks[GatewayReport.bucketOf((long) (median * Math.exp(0.4 * random.nextGaussian())))]++;
      }
      throttle.add(new GatewayReport(new int[0], acks, new int[0], new int[0]));
      throttle.endPeriod(work, false, 0);
      lowest = Math.min(lowest, throttle.pace());
    }
    return lowest;
  }

  @Test
  void chanceAndLoneHiccupsCostLittle() {
    run(100, Work.NONE, 10, () -> 4000);
    run(20, Work.THROTTLED, 10, () -> 4000);
    assertThat(run(1000, Work.THROTTLED, 10, () -> random.nextInt(20) == 0 ? 50_000 : 4000))
        .isGreaterThan(0.5);
  }

  @Test
  void startsGentlyUnderTrafficAndSoonReachesFullPace() {
    run(100, Work.NONE, 500, () -> 4000);
    assertThat(run(24, Work.THROTTLED, 500, () -> 4000)).isEqualTo(BackfillPace.START);
    assertThat(throttle.pace()).isEqualTo(1);
  }

  @Test
  void newWorkIsPacedBeforeThePeriodEnds() {
    run(100, Work.NONE, 500, () -> 4000);
    throttle.notice(Work.NONE);
    assertThat(throttle.pace()).isEqualTo(1);
    throttle.notice(Work.THROTTLED);
    assertThat(throttle.pace()).isEqualTo(BackfillPace.START);
    assertThat(throttle.isInForce()).isTrue();
    run(24, Work.THROTTLED, 500, () -> 4000);
    throttle.notice(Work.THROTTLED);
    assertThat(throttle.pace()).isEqualTo(1);
  }

  @Test
  void oneSlowSecondBeforeTheMoveDoesNotExcuseASlowMove() {
    run(100, Work.NONE, 1600, () -> 4000);
    run(4, Work.NONE, 1600, () -> 200_000);
    run(20, Work.NONE, 1600, () -> 4000);
    assertThat(run(12, Work.THROTTLED, 1600, () -> 5500)).isEqualTo(BackfillPace.FLOOR);
  }

  @Test
  void findsThePaceThatLatencyAllows() {
    run(100, Work.NONE, 1600, () -> 4000);
    DoubleSupplier contended = () -> 4000 * (1 + 3 * Math.max(0, throttle.pace() - 0.4));
    run(40, Work.THROTTLED, 1600, contended);
    assertThat(run(200, Work.THROTTLED, 1600, contended)).isGreaterThan(0.25);
    assertThat(throttle.pace()).isLessThan(0.7);
    assertThat(throttle.heldBy()).isEqualTo("ack latency");
  }

  @Test
  void slownessThatTheMoveDoesNotCauseIsAcceptedInTheEnd() {
    run(100, Work.NONE, 500, () -> 4000);
    assertThat(run(200, Work.THROTTLED, 500, () -> 12_000)).isEqualTo(BackfillPace.FLOOR);
    assertThat(throttle.pace()).isGreaterThan(0.5);
  }

  @Test
  void runsFlatOutWithoutTrafficOrWhenTold() {
    run(100, Work.NONE, 500, () -> 4000);
    assertThat(run(10, Work.FLAT_OUT, 500, () -> 40_000)).isEqualTo(1);
    assertThat(run(5, Work.THROTTLED, 500, () -> 40_000)).isLessThan(0.5);
    run(8, Work.THROTTLED, 0, () -> 0);
    assertThat(throttle.pace()).isEqualTo(1);
  }
}
