package feedshift.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CleanStopTest {
  private final TestGroup group = TestGroup.formed(1);
  private final SimWorld world = group.world;

  private boolean rejoins(int node) {
    group.start(node);
    return world.tryRunUntil(group.members[node].log::isCurrent, Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoMembersRestartInTurnWhileTheThirdIsDead(int dead) {
    group.write(10, 100);
    world.kill(dead);
    for (int step : new int[] {1, 2, 2, 1}) {
      group.write(10, 100);
      group.stop((dead + step) % 3);
      assertThat(rejoins((dead + step) % 3)).isTrue();
    }

    group.write(10, 100);
    group.start(dead);
    group.assertAllAgree();
  }

  @Test
  void aLeaderHandsOverBeforeItStops() {
    group.write(10, 100);
    group.stop(group.leader().node);

    assertThat(world.tryRunUntil(() -> group.leader() != null, Duration.ofMillis(50))).isTrue();
  }

  @Test
  void aCopyOfAStoppedDiskCountsOnlyOnce() {
    world.kill(2);
    group.write(10, 100);
    group.stop(1);
    SimDisk.Snapshot stopped = world.disk(1).snapshot();
    assertThat(rejoins(1)).isTrue();
    group.write(10, 100);
    world.kill(1);
    world.disk(1).restore(stopped);

    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aStartOnAnEmptyDiskSpendsTheReceipt() {
    world.pause(2);
    group.write(10, 100);
    group.stop(1);
    SimDisk.Snapshot stopped = world.disk(1).snapshot();
    world.resume(2);
    world.disk(1).wipe();
    assertThat(rejoins(1)).isTrue();
    world.kill(1);
    world.kill(2);
    world.disk(1).restore(stopped);

    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aDiskThatLostEntriesAfterTheStopProvesNothing() {
    world.kill(2);
    group.write(10, 100);
    group.stop(1);
    world.disk(1).damage(group.segments(1).getLast(), 900, 2000);

    assertThat(rejoins(1)).isFalse();
  }

  @Test
  void aCrashProvesNothing() {
    world.kill(2);
    group.write(10, 100);
    world.kill(1);

    assertThat(rejoins(1)).isFalse();
  }
}
