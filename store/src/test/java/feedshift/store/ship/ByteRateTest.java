package feedshift.store.ship;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ByteRateTest {
  private static final int ONE_SECOND = (int) ByteRate.BYTES_PER_SECOND;

  private long now;
  private double pace = 1;
  private final ByteRate rate = new ByteRate(() -> now, () -> pace);

  @Test
  void eachTurnWaitsForTheBytesBeforeItAtTheirPace() {
    assertThat(rate.book(ONE_SECOND)).isZero();
    pace = 0.25;
    assertThat(rate.book(ONE_SECOND)).hasSeconds(1);
    assertThat(rate.book(1)).hasSeconds(5);
  }

  @Test
  void anIdleHourAllowsNoBurst() {
    now += Duration.ofHours(1).toNanos();
    assertThat(rate.book(ONE_SECOND)).isZero();
    assertThat(rate.book(1)).hasSeconds(1);
  }
}
