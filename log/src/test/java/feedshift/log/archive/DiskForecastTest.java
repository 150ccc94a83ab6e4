package feedshift.log.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class DiskForecastTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void goesByTheLastHour() {
    DiskForecast forecast = new DiskForecast();
    assertEquals(Double.POSITIVE_INFINITY, forecast.secondsLeft(1000));
    for (long second = 0; second <= 3600; second += 10) {
      forecast.note(second * SECOND, 5 * second);
    }
    assertEquals(200, forecast.secondsLeft(1000));
    assertEquals(0, forecast.secondsLeft(-1));

    for (long second = 3610; second <= 7200; second += 10) {
      forecast.note(second * SECOND, 5 * 3600);
    }
    assertEquals(Double.POSITIVE_INFINITY, forecast.secondsLeft(1000));
  }
}
