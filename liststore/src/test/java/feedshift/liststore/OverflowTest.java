package feedshift.liststore;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverflowTest {
  private static final int EXTENT_BYTES = 4096;

  private final SimWorld world = new SimWorld(1);
  private final Overflow overflow = new Overflow(world.host(0), EXTENT_BYTES, 10);

  @Test
  void itOffersHalfOfTheDiskButAReplayMayTakeAllOfIt() {
    overflow.noteFreeDisk(6 * EXTENT_BYTES);
    assertThat(overflow.limitBytes()).isEqualTo(3 * EXTENT_BYTES);
    assertThat(growAll()).isEqualTo(6);
  }

  @Test
  void itOutgrowsTheMemoryOnlyByAnExtentThatNoDataMayTake() {
    overflow.noteFreeDisk(1L << 40);
    assertThat(overflow.limitBytes()).isEqualTo(10 * EXTENT_BYTES);
    assertThat(growAll()).isEqualTo(11);
    assertThat(overflow.rescueBytes()).isEqualTo(EXTENT_BYTES);
    assertThat(overflow.limitBytes()).isEqualTo(10 * EXTENT_BYTES);
  }

  @Test
  void aDiskThatRefusesIsOfferedAgainOnceItHasGivenAnExtent() {
    world.disk(0).setCapacity(0);
    overflow.noteFreeDisk(6 * EXTENT_BYTES);
    assertThat(growAll()).isZero();
    assertThat(overflow.takeTurnToRetry()).isFalse();

    world.runFor(Duration.ofSeconds(3));
    assertThat(overflow.takeTurnToRetry()).isTrue();
    assertThat(overflow.growAgain()).isNull();
    overflow.noteFreeDisk(8 * EXTENT_BYTES);
    assertThat(overflow.limitBytes()).isZero();

    world.disk(0).setCapacity(1 << 20);
    overflow.noteFreeDisk(6 * EXTENT_BYTES);
    world.runFor(Duration.ofSeconds(3));
    assertThat(overflow.takeTurnToRetry()).isTrue();
    assertThat(overflow.growAgain()).isNotNull();
    assertThat(overflow.limitBytes()).isEqualTo(3 * EXTENT_BYTES);
  }

  private int growAll() {
    int added = 0;
    while (overflow.grow() != null) {
      added++;
    }
    return added;
  }
}
