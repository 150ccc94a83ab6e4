package feedshift.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry is offered every 20 ms, and each node's syncs take a time of their own. */
class SlowDiskLeaderTest {
  private static final int STEP_MILLIS = 20;

  private final TestGroup group = new TestGroup(1);
  private final SimWorld world = group.world;
  private final SplittableRandom random = new SplittableRandom(1);
  private final StolenCores stolen = new StolenCores();

  SlowDiskLeaderTest() {
    group.adapter = stolen::on;
    group.form();
    run(3000, _ -> 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 60})
  void theLeadLeavesASlowDiskAndReturnsOnceThatIsSound(int millis) {
    run(8000, node -> node == 0 ? millis : 1);
    assertThat(group.leader().node).isNotZero();
    run(20_000, node -> node == 0 ? millis : 1);
    run(20_000, _ -> 1);
    assertThat(group.leaderships).isEqualTo(2);
    world.runFor(Duration.ofMinutes(3));
    assertThat(group.leader().node).isZero();
    group.assertAllAgree();
  }

  @Test
  void theLeadLeavesADiskWhoseSyncsAreQuickBetweenItsStalls() {
    for (int spell = 0; spell < 10; spell++) {
      stall(0);
      run(spell < 3 ? 1500 : 8000, _ -> 1);
      assertThat(group.leaderships).isEqualTo(spell == 0 ? 1 : 2);
    }
  }

  @Test
  void aStarvedLeaderDoesNotFleeToADiskThatHasStalledLately() {
    stolen.setPercents(0, 0, 20);
    for (int spell = 0; spell < 3; spell++) {
      stall(1);
      run(500, _ -> 1);
    }
    stolen.setPercents(30, 0, 20);
    run(20_000, _ -> 1);
    assertThat(group.leaderships).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLeaderThatMustHandOverPassesOverASlowDisk(int slow) {
    run(5000, node -> node == slow ? 40 : 1);
    world.runFor(Duration.ofMillis(200));
    group.leader().log.handOver();
    world.runFor(Duration.ofSeconds(1));
    assertThat(group.leader().node).isEqualTo(3 - slow);
  }

  @Test
  void disksThatAreSlowAlikeMoveNoLead() {
    run(30_000, node -> node == 0 ? 30 + random.nextInt(30) : 20 + random.nextInt(30));
    assertThat(group.leaderships).isOne();
  }

  /** On a shared disk, a stall meets whichever replicas happen to sync. */
  @Test
  void stallsThatMeetTheReplicasInTurnMoveNoLead() {
    for (int spell = 0; spell < 40; spell++) {
      stall(spell % 3);
      run(random.nextInt(2000), _ -> 1);
    }
    assertThat(group.leaderships).isOne();
  }

  @Test
  void disksThatAreSlowAlikeDoNotKeepTheLeadOnAStarvedMachine() {
    stolen.setPercents(30, 8, 1);
    run(8000, _ -> 30);
    assertThat(group.leader().node).isEqualTo(2);
  }

  @Test
  void thePreferredLeaderGetsTheLeadBackAmongDisksThatAreSlowAlike() {
    run(10_000, _ -> 30);
    group.leader().log.handOver();
    run(1000, _ -> 30);
    assertThat(group.leader().node).isNotZero();
    run(40_000, _ -> 30);
    assertThat(group.leader().node).isZero();
  }

  /** Makes the node's next sync take 300 ms. */
  private void stall(int stalled) {
    run(STEP_MILLIS, node -> node == stalled ? 300 : 1);
    Arrays.stream(TestGroup.MEMBERS).forEach(node -> world.setSyncTime(node, Duration.ZERO));
    world.runFor(Duration.ofMillis(300));
  }

  private void run(int millis, IntUnaryOperator syncMillisOfNode) {
    for (int passed = 0; passed < millis; passed += STEP_MILLIS) {
      for (int node : TestGroup.MEMBERS) {
        world.setSyncTime(node, Duration.ofMillis(syncMillisOfNode.applyAsInt(node)));
      }
      stolen.tick();
      group.awaitLeader().offer(20);
      world.runFor(Duration.ofMillis(STEP_MILLIS));
    }
  }
}
