package feedshift.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StarvedLeaderTest {
  private final TestGroup group = new TestGroup(1);
  private final SimWorld world = group.world;
  private final StolenCores stolen = new StolenCores();

  StarvedLeaderTest() {
    group.adapter = stolen::on;
    group.form();
  }

  @Test
  void theLeadGoesToTheBestMachineAndReturnsOnceTheHostHasRoom() {
    run(3, 0, 0, 0);
    run(2, 30, 8, 1);
    assertThat(group.leader().node).isEqualTo(2);
    run(60, 30, 8, 1);
    run(115, 1, 8, 1);
    assertThat(group.leaderships).isEqualTo(2);
    run(10, 1, 8, 1);
    assertThat(group.leader().node).isZero();
    group.assertAllAgree();
  }

  @Test
  void aMachineThatLeadsOtherGroupsMustBeSoMuchCalmer() {
    for (TestGroup.Member member : group.members) {
      member.joinAnother(101, 2, 0, 1);
      member.joinAnother(102, 2, 1, 0);
    }
    run(5, 0, 0, 0);
    run(10, 18, 9, 1);
    assertThat(group.leaderships).isOne();
    run(1, 18, 8, 1);
    run(1, 90, 8, 1);
    assertThat(group.leader().node).isOne();
  }

  @Test
  void theLeadComesBackAtOnceIfOnlyTheFormerLeaderHasItsCores() {
    run(3, 0, 50, 0);
    run(2, 30, 50, 1);
    assertThat(group.leader().node).isEqualTo(2);
    run(4, 2, 50, 45);
    assertThat(group.leader().node).isZero();
  }

  @Test
  void aLeaderStaysIfNoMachineIsFarBetter() {
    run(60, 30, 15, 20);
    assertThat(group.leaderships).isOne();
  }

  @Test
  void aHostThatIsBusyEveryFewSecondsDoesNotKeepTheLeadMoving() {
    for (int time = 0; time < 10; time++) {
      run(2, 40, 0, 0);
      run(8, 0, 0, 0);
    }
    assertThat(group.leaderships).isEqualTo(2);
  }

  @Test
  void thePreferredLeaderGetsTheLeadBackOnAHostThatAllShare() {
    run(5, 30, 30, 30);
    group.start(0);
    run(10, 30, 30, 30);
    assertThat(group.leader().node).isZero();
    assertThat(group.leaderships).isEqualTo(3);
  }

  private void run(int seconds, int... percents) {
    stolen.setPercents(percents);
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      stolen.tick();
      group.awaitLeader().offer(100);
      world.runFor(Duration.ofMillis(100));
    }
  }
}
