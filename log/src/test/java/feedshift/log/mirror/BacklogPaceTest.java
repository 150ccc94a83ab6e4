package feedshift.log.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Host;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An entry of a thousand events takes a millisecond to judge. */
class BacklogPaceTest {
  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private final BacklogPace pace = new BacklogPace(host, host.newLoop("log"), 0, () -> {});
  private long position;
  private long visible;

  @Test
  void aMirrorThatHasMissedNothingIsNeverHeld() {
    pace.answered(true);
    pace.answered(false);

    assertThat(mirrorFor(1000, 1)).isEqualTo(1_000_000);
  }

  @Test
  void aBacklogKeepsAboutTwoSecondsAheadOfSlowStores() {
    haveAnOutage();
    mirrorFor(20_000, 50);

    assertThat(position - visible).isBetween(150_000L, 170_000L);

    pace.answered(true);
    assertThat(mirrorFor(500, 1)).as("once it is level").isEqualTo(500_000);
  }

  @Test
  void storesThatStandStillDoNotStopIt() {
    haveAnOutage();

    assertThat(mirrorFor(990, 0)).isLessThan(70_000);
    assertThat(mirrorFor(1000, 0)).isGreaterThan(980_000);
  }

  private void haveAnOutage() {
    pace.answered(true);
    world.runFor(Duration.ofSeconds(3));
    pace.answered(false);
  }

  private long mirrorFor(int millis, long shownPerMilli) {
    long before = position;
    for (int milli = 0; milli < millis; milli++) {
      boolean begins = pace.mayEnter(position, visible);
      world.runFor(Duration.ofMillis(1));
      if (begins) {
        position += 1000;
      }
      visible = Math.min(position, visible + shownPerMilli);
    }
    return position - before;
  }
}
