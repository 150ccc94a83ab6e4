package feedshift.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.consensus.wire.RaftApi;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader, which is node 0, sends entries without waiting for the answers to earlier ones. */
class PipeliningTest {
  private static final Duration ONE_WAY = Duration.ofMillis(5);
  private static final int ENTRY_BYTES = 1000;

  private final TestGroup group = TestGroup.formed(1);
  private final SimWorld world = group.world;
  private long bytesToFollower;

  PipeliningTest() {
    group.write(1, 1);
    for (int follower = 1; follower <= 2; follower++) {
      world.setDelay(0, follower, ONE_WAY, Duration.ZERO);
      world.setDelay(follower, 0, ONE_WAY, Duration.ZERO);
    }
    world.setTap((_, to, _, bytes) -> bytesToFollower += to == 1 ? bytes : 0);
  }

  @Test
  void eachEntryCommitsInOneRoundTripAndIsSentOnce() {
    for (int i = 0; i < 200; i++) {
      offerEveryMilli(1, ENTRY_BYTES);
      assertThat(group.leader().inFlight).hasSizeLessThanOrEqualTo(10);
    }
    group.assertAllAgree();
    assertThat(bytesToFollower).isLessThan(200 * ENTRY_BYTES * 11 / 10);
  }

  @Test
  void entriesThatQueueAtASlowFollowerShareItsSync() {
    world.kill(2);
    world.setSyncTime(1, Duration.ofMillis(50));
    offerEveryMilli(Window.MOST_BATCHES, ENTRY_BYTES);
    world.runFor(Duration.ofMillis(2 * 50));
    assertThat(group.leader().inFlight).isEmpty();
  }

  @Test
  void aFrozenFollowerIsSentOnlyOneWindow() {
    world.pause(1);
    offerEveryMilli(40, 200_000);
    world.runFor(Duration.ofMillis(300));
    assertThat(bytesToFollower).isLessThan(RaftApi.BATCH_BYTES + 2 * 200_000);
    world.resume(1);
    group.assertAllAgree();
  }

  /** The other follower is down, so nothing commits until the loss has been made good. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostMessagesCostAFewRoundTrips(boolean losesEntries) {
    world.kill(2);
    int before = group.history.size();
    offerEveryMilli(20, ENTRY_BYTES);
    world.cut(losesEntries ? 0 : 1, losesEntries ? 1 : 0);
    offerEveryMilli(2, ENTRY_BYTES);
    world.heal();
    offerEveryMilli(20, ENTRY_BYTES);
    world.runFor(ONE_WAY.multipliedBy(6));
    assertThat(group.history).hasSize(before + 42);
    assertThat(bytesToFollower).isLessThan(2 * 42 * ENTRY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2 * Window.MOST_BATCHES})
  void aLossThatNoEntryFollowsIsFoundByAHeartbeat(int lost) {
    world.kill(2);
    world.cut(0, 1);
    offerEveryMilli(lost, ENTRY_BYTES);
    world.runFor(Duration.ofMillis(10));
    world.heal();
    world.runUntil(group.leader().inFlight::isEmpty, Duration.ofMillis(200));
    assertThat(group.leaderships).isOne();
  }

  private void offerEveryMilli(int count, int bytes) {
    for (int i = 0; i < count; i++) {
      group.leader().offer(bytes);
      world.runFor(Duration.ofMillis(1));
    }
  }
}
