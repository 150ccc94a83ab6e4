package feedshift.gateway.throttle;

import static java.lang.Double.POSITIVE_INFINITY;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.FlowApi.BulkPace;
import org.junit.jupiter.api.Test;

class BackOffTest {
  private static final BulkPace IN_TIME = BulkPace.of(500, 600, 1).withReaders(true);
  private static final BulkPace LATE = BulkPace.of(1000, 600, 1).withReaders(true);

  private final BackOff backOff = new BackOff(100);

  @Test
  void eachOvershootHalvesTheRateOnceDownToAQuarter() {
    assertThat(backOff.rate(IN_TIME, 600, 0)).isInfinite();
    assertThat(backOff.rate(LATE, 600, 0)).isEqualTo(300);
    assertThat(backOff.rate(LATE, 600, 60_000)).isEqualTo(300);
    backOff.rate(IN_TIME, 600, 60_000);
    assertThat(backOff.rate(LATE, POSITIVE_INFINITY, 60_000)).isEqualTo(150);
    backOff.rate(IN_TIME, 600, 60_000);
    assertThat(backOff.rate(LATE, 600, 60_000)).isEqualTo(150);
    assertThat(backOff.rate(IN_TIME, 600, 120_000)).isEqualTo(600);
  }

  @Test
  void theSizedPeakIsAlwaysAllowed() {
    assertThat(backOff.rate(LATE, 120, 0)).isEqualTo(100);
  }

  @Test
  void writesThatLeaveTheStoresTimeAreNotSlowed() {
    assertThat(backOff.rate(LATE, POSITIVE_INFINITY, 0)).isInfinite();
  }

  @Test
  void norIsAnImportWhileNobodyReads() {
    backOff.rate(LATE, 600, 0);
    assertThat(backOff.rate(LATE.withReaders(false), 600, 50)).isInfinite();
  }
}
