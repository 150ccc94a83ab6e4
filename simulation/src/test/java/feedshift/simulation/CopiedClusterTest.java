package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A cluster that runs on snapshots overwrites nothing in the archive, unless it is told to. */
class CopiedClusterTest {
  private final ErasureRun run = ErasureRun.start(ErasureRun::withArchive);

  @Test
  void aDrillOnSnapshotsErasesNothingInItsOriginalsArchive() {
    run.postIntoTheArchive();
    List<SimDisk.Snapshot> copy = run.snapshots();
    // The original archives segments that the copy still has on its disks.
    run.fillTheLog();
    run.seconds(11);
    run.cluster().kill(run.cluster().all());
    List<SimDisk.Snapshot> original = run.snapshots();
    Map<String, Integer> objects = objects();

    run.restartOn(copy);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(8);
    run.fillTheLog();
    assertThat(objects()).containsAllEntriesOf(objects).hasSizeGreaterThan(objects.size());
    assertThat(run.admin(EAST, "purge").text()).contains("running", "claims-of-east");

    run.restartOn(original);
    Purges.purge(run.cluster(), run.app(), EAST);
    assertThat(run.admin(EAST, "export").text()).contains("secret").doesNotContain("erased");
  }

  @Test
  void aRestoredClusterErasesOnlyWhereTheClaimsAreDeleted() {
    purgeOnOldSnapshots();
    run.cluster().archive.keys().stream()
        .filter(key -> key.contains("claims-of-east"))
        .forEach(run.cluster().archive::delete);
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);

    // These owners are new, so they say nothing about whose the other side's archive is.
    run.app().answer(WEST, Purges.START);
    run.seconds(8);
    assertThat(run.admin(WEST, "purge").text()).contains("running", "claims-of-west");
  }

  @Test
  void aCopyErasesInACopyOfTheArchive() {
    purgeOnOldSnapshots();
    run.cluster().archive.moveTo("copy", Map.of());
    run.restartOn(run.snapshots());
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void aSideThatHasLostAllItsDisksGetsItsArchiveBackByTheOthersWord() {
    run.postIntoTheArchive();
    run.cluster().kill(run.cluster().nodes(WEST));
    Arrays.stream(run.cluster().nodes(WEST)).forEach(node -> run.world().disk(node).wipe());
    run.refillTheWest();
    run.delete(WEST);
    run.purgeAndSearch(WEST);
  }

  @Test
  void aPowerLossOfAllNodesCostsNoClaim() {
    run.postIntoTheArchive();
    Arrays.stream(run.cluster().all()).forEach(run.world()::powerLoss);
    run.cluster().start(run.cluster().all());
    run.cluster().awaitReady(Duration.ofSeconds(30));
    run.delete(EAST);
    run.purgeAndSearch(EAST);
  }

  /** Uploads to a folder share one draft for each key, so two at once would spoil each other. */
  @Test
  void oneNodeAloneSearchesEachObjectOfADrainedNode() {
    ErasureRun drained = ErasureRun.start(it -> ErasureRun.withSpares(ErasureRun.withArchive(it)));
    drained.postIntoTheArchive();
    drained.fillTheLog();
    drained.planSeats(3, 4, 5).finish();
    drained.delete(EAST);
    drained.cluster().archive.takeReaders();
    drained.purgeAndSearch(EAST);
    String folder = drained.cluster().name(drained.cluster().nodes(EAST, Role.LOG)[0]) + "/log-";
    var readers = drained.cluster().archive.takeReaders();
    readers.keySet().removeIf(key -> !key.contains("/raft/"));
    assertThat(readers)
        .anySatisfy((key, _) -> assertThat(key).contains(folder))
        .allSatisfy((_, nodes) -> assertThat(nodes).hasSize(1));
  }

  private void purgeOnOldSnapshots() {
    run.postIntoTheArchive();
    List<SimDisk.Snapshot> old = run.snapshots();
    run.seconds(11);
    run.restartOn(old);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(8);
    assertThat(run.admin(EAST, "purge").text()).contains("another cluster may be using");
  }

  private Map<String, Integer> objects() {
    Map<String, Integer> hashes = new TreeMap<>();
    var archive = run.cluster().archive;
    archive.keys().forEach(key -> hashes.put(key, Arrays.hashCode(archive.object(key))));
    return hashes;
  }
}
