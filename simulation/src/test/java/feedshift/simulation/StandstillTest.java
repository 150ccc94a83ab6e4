package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Standstill;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StandstillTest {
  private final SimWorld world = new SimWorld(1);
  private final Standstill standstill = new Standstill(world.host(0));

  @Test
  void onlyWorkThatGetsNoFurtherForTwoMinutesIsNamed() {
    assertThat(after(0, false, 0)).isEmpty();
    assertThat(after(600, true, 0)).as("work that has just begun").isEmpty();
    assertThat(after(119, true, 0)).isEmpty();
    assertThat(after(119, true, 1)).as("slow work").isEmpty();
    assertThat(after(120, true, 1)).contains("no further");
    assertThat(after(1, true, 2)).isEmpty();
    assertThat(after(600, false, 2)).isEmpty();
  }

  private String after(int seconds, boolean isWorking, long progress) {
    world.runFor(Duration.ofSeconds(seconds));
    return standstill.explain(isWorking, progress);
  }
}
