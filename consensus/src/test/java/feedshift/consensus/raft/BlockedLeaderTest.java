package feedshift.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.consensus.wire.RaftApi;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BlockedLeaderTest {
  private final TestGroup group = TestGroup.formed(1);
  private final SimWorld world = group.world;

  @Test
  void aLeaderThatLosesLargeMessagesStaysAwayUntilTheyPassAgain() {
    loseLargeMessagesOf(0);
    run(4);
    assertThat(group.leader().node).isNotZero();
    run(90);
    assertThat(group.leaderships).isEqualTo(2);

    world.setLoss((_, _, _) -> false);
    run(8);
    assertThat(group.leader().node).isZero();
    group.assertAllAgree();
  }

  @Test
  void aFollowerThatLosesThemDisturbsNobody() {
    loseLargeMessagesOf(1);
    run(30);
    assertThat(group.leaderships).isOne();
  }

  /** An open bug: only the third member can send entries to both others. */
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void aLeaderThatLosesThemOnOneLinkHandsOverToTheThirdMember() {
    world.setLoss((from, to, method) -> from + to == 1 && method.equals(RaftApi.ECHO.name()));
    run(30);
    group.assertAllAgree();
    KnownIssue.unless(group.leader().node == 2, "the leader stays");
  }

  @Test
  void theLeaderStaysIfAllLoseThem() {
    world.setLoss((_, _, method) -> method.equals(RaftApi.ECHO.name()));
    run(10);
    int settled = group.leaderships;
    run(90);
    assertThat(group.leaderships).isEqualTo(settled);
  }

  @Test
  void followersThatRefuseTheEchoAreNoFault() {
    world.withdraw(1, RaftApi.ECHO);
    world.withdraw(2, RaftApi.ECHO);
    run(30);
    assertThat(group.leaderships).isOne();
  }

  @Test
  void aLeaderThatHasSteppedDownNamesItsSuccessorBeforeTheElectionEnds() {
    run(1);
    var old = group.leader().log;
    loseLargeMessagesOf(0);
    world.runUntil(() -> old.leader() != 0, TestGroup.PATIENCE);
    int named = old.likelyLeader();

    assertThat(old.leader()).isNotEqualTo(named);
    assertThat(group.awaitLeader().node).isEqualTo(named);
  }

  private void loseLargeMessagesOf(int node) {
    world.setLoss(
        (from, to, method) -> (from == node || to == node) && method.equals(RaftApi.ECHO.name()));
  }

  private void run(int seconds) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      group.awaitLeader().offer(100);
      world.runFor(Duration.ofMillis(100));
    }
  }
}
