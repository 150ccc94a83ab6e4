package feedshift.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.consensus.TestGroup;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The preferred member is half alive, and each change of leader would hold the group up. */
class SickPreferredLeaderTest {
  private static final int PREFERRED = 0;

  private final TestGroup group = TestGroup.formed(1);
  private final SimWorld world = group.world;

  @ParameterizedTest
  @CsvSource({"600, 40", "650, 100", "700, 20", "900, 2000", "600, 4000"})
  void oneThatKeepsPausingGetsTheLeadBackOnlyOnceItHasStopped(int paused, int running) {
    for (int passed = 0; passed < 90_000; passed += paused + running) {
      world.pause(PREFERRED);
      write(paused);
      world.resume(PREFERRED);
      write(running);
    }
    assertThat(group.leaderships).isEqualTo(2);

    write(7000);
    assertThat(group.leader().node).isEqualTo(PREFERRED);
    group.assertAllAgree();
  }

  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void oneWhosePausesAreTooShortForAnElectionGivesUpTheLead() {
    for (int pause = 0; pause < 75; pause++) {
      world.pause(PREFERRED);
      write(380);
      world.resume(PREFERRED);
      write(20);
    }
    KnownIssue.unless(group.leader().node != PREFERRED, "it still leads");
  }

  @Test
  void oneThatKeepsCrashingIsLeftOutOnceItsRestIsLongerThanItsLife() {
    for (int crash = 0; crash < 20; crash++) {
      world.kill(PREFERRED);
      write(1000);
      group.start(PREFERRED);
      write(9000);
    }
    assertThat(group.leaderships).isEqualTo(4);
  }

  @Test
  void itsFailuresAreForgottenAfterALongSoundSpell() {
    for (int crash = 0; crash < 4; crash++) {
      restartAndAwaitItsLead(Duration.ofMinutes(1));
    }
    world.runFor(Duration.ofMinutes(11));

    restartAndAwaitItsLead(Duration.ofSeconds(8));
  }

  /** Without writes, no sync shows that its disk is slow before it has to vote. */
  @ParameterizedTest
  @ValueSource(ints = {40, 60, 90})
  void oneThatIsTooSlowToTakeOverIsAskedEverMoreSeldom(int syncMillis) {
    world.setSyncTime(PREFERRED, Duration.ofMillis(syncMillis));
    world.kill(PREFERRED);
    world.runFor(Duration.ofSeconds(1));
    group.start(PREFERRED);

    world.runFor(Duration.ofMinutes(1));
    assertThat(group.leaderships).isLessThanOrEqualTo(5);
    world.runFor(Duration.ofMinutes(9));
    assertThat(group.leaderships).isLessThanOrEqualTo(9);
  }

  private void restartAndAwaitItsLead(Duration patience) {
    group.start(PREFERRED);
    world.runUntil(() -> group.leader() != null, Duration.ofSeconds(2));
    world.runUntil(() -> group.leader() != null && group.leader().node == PREFERRED, patience);
  }

  private void write(int millis) {
    for (int passed = 0; passed < millis; passed += 20) {
      if (group.leader() != null) {
        group.leader().offer(20);
      }
      world.runFor(Duration.ofMillis(20));
    }
  }
}
