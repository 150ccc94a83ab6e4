package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** The checks can fail: each of these bugs is found by runs that pass without it. */
@SuppressWarnings("JUnitMethodInvoked") // JUnit cannot run a test under another class loader
class PlantedBugsTest {
  static class RandomRuns implements Runnable {
    @Override
    public void run() {
      for (long seed = 0; seed < 100; seed++) {
        try {
          Trial.random(seed);
        } catch (Trial.Failure failure) {
          // A list copy lets its pin go once it has garbage. Such a mismatch names no table, so
          // another run must.
          String found = String.valueOf(failure.getMessage());
          if (!found.contains("whose rows could not be read") && !isSideEffect(found)) {
            throw failure;
          }
        }
      }
    }

    boolean isSideEffect(String failure) {
      return false;
    }
  }

  /** A plant that strips the checksums also keeps a fork, which is not the bug to be found. */
  public static final class RandomRunsWithoutChecksums extends RandomRuns {
    @Override
    boolean isSideEffect(String failure) {
      return failure.contains("with its newest disks");
    }
  }

  static final class EmptyAndStaleMembers implements Runnable {
    @Override
    public void run() {
      new RecoveryScenariosTest().anEmptyMemberAndAStaleOneNeverServeAShortenedHistory();
    }
  }

  static final class OldDiskBesideADeadMember implements Runnable {
    @Override
    public void run() {
      new RecoveryScenariosTest().aCrashBesideADeadMemberCostsSecondsUnlessTheDiskIsOld();
    }
  }

  static final class PagesBesideLikes implements Runnable {
    @Override
    public void run() {
      new HotSetTest().aSampleOfPagesIsComparedWithTheStores();
    }
  }

  static final class PowerLoss implements Runnable {
    @Override
    public void run() {
      new RecoveryScenariosTest().thePowerFailsWhileOnlyTheLogKnowsOfAnEvent();
    }
  }

  /** The entries are gone, or so torn on every replica that the log refuses to start. */
  @Test
  void anAckBeforeTheSync() {
    assertThatThrownBy(() -> Plant.ACK_BEFORE_FSYNC.run(PowerLoss.class))
        .hasMessageFindingMatch("surviving events|BROKEN +never lost|not ready: .east-log");
  }

  @Test
  void aBlindBackfill() {
    assertThatThrownBy(() -> Plant.BLIND_BACKFILL.run(RandomRuns.class))
        .hasMessageFindingMatch("BROKEN|table posts|shard disagrees");
  }

  @Test
  void noEpochCheck() {
    assertThatThrownBy(() -> Plant.NO_EPOCH_CHECK.run(RandomRuns.class))
        .hasMessageContaining("answered under epoch");
  }

  @Test
  void aPositionSavedApartFromItsData() {
    assertThatThrownBy(() -> Plant.POSITION_APART_FROM_DATA.run(RandomRunsWithoutChecksums.class))
        .hasMessageFindingMatch("BROKEN|verification failed|shard disagrees");
  }

  @Test
  void aHotSetThatSkipsTheNewestCuts() {
    assertThatThrownBy(() -> Plant.UNCHECKED_HOT_SET_SKIPS_NEWEST_CUTS.run(RandomRuns.class))
        .hasMessageFindingMatch("BROKEN|shard disagrees");
  }

  @Test
  void aHotSetsOwnCheckFindsThatToo() {
    assertThatThrownBy(() -> Plant.HOT_SET_SKIPS_NEWEST_CUTS.run(PagesBesideLikes.class))
        .hasMessageContaining("but a store has");
  }

  /** The entries are gone, and control stops the data center if it has seen them. */
  @Test
  void aRestartProofThatIgnoresTheDisk() {
    assertThatThrownBy(() -> Plant.PROOF_IGNORES_THE_DISK.run(OldDiskBesideADeadMember.class))
        .hasMessageContaining("ready on its old disk");
  }

  @Test
  void aWipedReplicaThatVotes() {
    assertThatThrownBy(() -> Plant.WIPED_REPLICA_VOTES.run(EmptyAndStaleMembers.class))
        .hasMessageContaining("surviving events");
  }
}
