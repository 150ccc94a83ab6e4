package feedshift.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.consensus.segment.SegmentLog;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LeaderSyncsTest {
  private TestGroup group;
  private SimWorld world;
  private TestGroup.Member leader;

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  private void form(int seed) {
    group = TestGroup.formed(seed);
    world = group.world;
    group.write(3, 100);
    group.awaitHealthy();
    leader = group.leader();
  }

  @Test
  void aLeaderSendsEntriesOnWhileItSyncs() {
    form(1);
    int follower = (leader.node + 1) % 3;
    world.setSyncTime(leader.node, Duration.ofMillis(50));
    leader.offer(100);
    world.runFor(Duration.ofMillis(10));
    long held = lastIndexOn(follower);

    leader.offer(100);
    world.runFor(Duration.ofMillis(10));

    assertThat(lastIndexOn(follower)).isEqualTo(held + 1);
    assertThat(leader.inFlight).as("both followers have them, but the leader does not").hasSize(2);
    world.runFor(Duration.ofMillis(40));
    assertThat(leader.inFlight).as("the first sync began before the second entry").hasSize(1);
    world.runFor(Duration.ofMillis(50));
    assertThat(leader.inFlight).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatALeaderHasCommittedSurvivesItsPowerLoss(int seed) {
    form(seed);
    world.setSyncerDelay(Duration.ofMillis(10));
    world.setSyncTime(leader.node, Duration.ofMillis(5));
    for (int i = 10 + world.random().nextInt(30); i > 0; i--) {
      leader.offer(100);
      world.runFor(Duration.ofMillis(1));
    }

    world.powerLoss(leader.node);

    assertThat(lastIndexOn(leader.node)).isGreaterThanOrEqualTo(leader.log.committedIndex());
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void entriesWhoseSyncHasFailedAreWrittenAgain(int seed) {
    form(seed);
    long committed = leader.log.committedIndex();
    world.disk(leader.node).failNextSync(group.segments(leader.node).getLast());
    for (int i = 0; i < 5; i++) {
      leader.offer(100);
      world.runFor(Duration.ofNanos(world.random().nextInt(300_000)));
    }
    world.runFor(Duration.ofMillis(100));
    assertThat(leader.log.isCurrent()).isFalse();
    assertThat(leader.log.committedIndex()).isEqualTo(committed);

    group.write(3, 100);
    group.assertAllAgree();
    world.powerLoss(leader.node);

    SegmentLog found = logOn(leader.node);
    assertThat(found.damagedAtOpening()).isEmpty();
    assertThat(found.last().index()).isGreaterThanOrEqualTo(group.lastIndex());
  }

  @Test
  void aLeaderWhoseSyncHangsIsReplaced() {
    form(1);
    world.setSyncerDelay(Duration.ofMillis(50));
    leader.offer(100);
    world.runFor(Duration.ofNanos(200_000));
    world.disk(leader.node).setHung(true);

    world.runUntil(() -> group.leader().node != leader.node, Duration.ofMillis(1500));

    world.disk(leader.node).setHung(false);
    group.write(3, 100);
    group.assertAllAgree();
  }

  private long lastIndexOn(int node) {
    return logOn(node).last().index();
  }

  private SegmentLog logOn(int node) {
    return new SegmentLog(world.disk(node).folder("raft"), 1 << 20, _ -> {});
  }
}
