package feedshift.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Host;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RestartRuleTest {
  private final TestGroup group = new TestGroup(1);
  private final SimWorld world = group.world;

  private void assertNeverCurrent(int... nodes) {
    assertThat(
            world.tryRunUntil(
                () -> Arrays.stream(nodes).anyMatch(node -> group.members[node].log.isCurrent()),
                Duration.ofSeconds(10)))
        .isFalse();
  }

  @Test
  void emptyDisksFormNoGroupWithoutAMarker() {
    Arrays.stream(TestGroup.MEMBERS).forEach(group::start);

    assertNeverCurrent(0, 1, 2);
  }

  @Test
  void aWipedMemberRejoinsAnIdleGroupWithoutAnElection() {
    group.form().write(300, 500);
    world.kill(1);
    world.disk(1).wipe();
    group.start(1);

    group.assertAllAgree();
    assertThat(group.leaderships).isEqualTo(1);
  }

  @Test
  void aWipedAndALaggingMemberWaitForTheThird() {
    group.form().write(10, 100);
    world.kill(2);
    group.write(10, 100);
    world.kill(0);
    world.kill(1);
    world.disk(1).wipe();
    group.start(1);
    group.start(2);
    assertNeverCurrent(1, 2);

    group.start(0);
    group.assertAllAgree();
  }

  @Test
  void anOldDiskCannotElectALaggingMemberThatNeverRestarted() {
    group.form().write(10, 100);
    SimDisk.Snapshot old = world.disk(1).snapshot();
    world.partition(new int[] {2}, TestGroup.MEMBERS);
    group.write(10, 100);
    world.pause(0);
    world.kill(1);
    world.disk(1).restore(old);
    group.start(1, group.lastIndex());
    world.heal();
    assertNeverCurrent(1);

    world.resume(0);
    group.write(5, 100);
    group.assertAllAgree();
  }

  @Test
  void staleMarkersDoNotLetTwoEmptyMembersStartOver() {
    group.form().write(10, 100);
    world.pause(0);
    for (int node = 1; node <= 2; node++) {
      world.kill(node);
      world.disk(node).wipe();
      RaftGroups.markNewCluster(world.disk(node));
      group.start(node);
    }
    assertNeverCurrent(1, 2);

    world.resume(0);
    group.write(5, 100);
    group.assertAllAgree();
  }

  @Test
  void twoWipedMembersDoNotGoOnFromALaggingThird() {
    group.form().write(10, 100);
    world.partition(new int[] {2}, TestGroup.MEMBERS);
    group.write(10, 100);
    for (int node = 0; node <= 1; node++) {
      world.kill(node);
      world.disk(node).wipe();
      group.start(node);
    }
    world.heal();

    assertNeverCurrent(0, 1);
  }

  @Test
  void aReplicaStaysOutIfWhatItDeliveredIsOnNoDisk() {
    group.form().write(10, 100);
    group.start(1, group.lastIndex() + 5);

    assertNeverCurrent(1);
  }

  @Test
  void aWipedMemberCatchesUpUnderLoad() {
    world.setMachine(2, 1 << 20);
    group.form().write(600, 10_000);
    world.kill(2);
    world.disk(2).wipe();
    group.start(2);
    group.write(1000, 1000);

    assertThat(group.members[2].log.isCurrent()).isTrue();
    world.kill(1);
    group.write(10, 100);
  }

  @Test
  void aChangedMemberListIsRefused() {
    group.form();
    world.kill(0);
    Host host = world.host(0);

    assertThatThrownBy(() ->
            new RaftGroups(host)
                .open(
                    7,
                    new int[] {0, 1, 3},
                    host.newLoop("raft"),
                    host.disk().folder("raft"),
                    0,
                    group.members[0]))
        .hasMessageContaining("[0, 1, 2]");
  }
}
