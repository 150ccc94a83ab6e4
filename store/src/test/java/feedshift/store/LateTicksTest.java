package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LateTicksTest {
  private static final long MILLI = 1_000_000;

  private final LateTicks ticks = new LateTicks(Duration.ofMillis(50));
  private long now;

  @Test
  void aNodeIsStarvedWhileManyTicksAreLateAndNotForOneStall() {
    tick(3000);
    assertThat(ticks.starvation()).isNull();
    for (int i = 0; i < 50; i++) {
      tick(0);
      tick(15);
    }
    assertThat(ticks.starvation()).isNotNull();
    for (int i = 0; i < 100; i++) {
      tick(1);
    }
    assertThat(ticks.starvation()).isNull();
  }

  /** Each tick's own work takes 10 ms, which is no lateness. */
  private void tick(long lateMillis) {
    long began = now + (50 + lateMillis) * MILLI;
    now = began + 10 * MILLI;
    ticks.ticked(began, now);
  }
}
