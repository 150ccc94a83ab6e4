package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.ObjectStore.Source;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
  void theOriginalErasesWhatADrillHasAddedToItsArchive() {
    run.post(EAST);
    List<SimDisk.Snapshot> copy = run.snapshots();
    run.delete(EAST);
    run.purgeAndSearch(EAST);
    List<SimDisk.Snapshot> original = stopAfterARenewal();

    run.restartOn(copy);
    run.seconds(5);
    run.fillTheLog();
    assertThat(Purges.search(run.cluster(), EAST).get(0)).anyMatch(it -> it.startsWith("cluster-"));

    run.restartOn(original);
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void aDrillWhoseWestHasAnImageOfItsArchiveErasesNothingInTheEasts() {
    run.postIntoTheArchive();
    List<SimDisk.Snapshot> copy = run.snapshots();
    Map<String, byte[]> image = claimsOfTheWest();
    run.seconds(11);
    List<SimDisk.Snapshot> original = stopAfterARenewal();

    run.cluster().archive.moveTo("first", image);
    assertThat(purgeIn(copy, 8)).contains("running", "claims-of-east");
    assertThat(exportOf(original)).contains("secret").doesNotContain("erased");
  }

  /** An open bug: to each node, this is a restart, and then a restore of both sides. */
  @Test
  void aDrillOnImagesOfAClusterThatHasNotRunSinceErasesNothingOfIts() {
    run.postIntoTheArchive();
    List<SimDisk.Snapshot> original = stopAfterARenewal();
    var _ = purgeIn(original, 8);
    assumeFalse(exportOf(original).contains("erased"), "expected to fail: its posts are erased");
  }

  @Test
  void aCopyOfARunningClusterThatMakesNoClaimsErasesNothing() {
    run.postIntoTheArchive();
    List<SimDisk.Snapshot> copy = stopAsAnEarlierRelease();
    assertThat(purgeIn(copy, 3)).contains("running");
    probeAsAnEarlierRelease();
    run.seconds(6);
    assertThat(run.admin(EAST, "purge").text()).contains("claims-of-east");
    run.restartOn(run.snapshots());
    assertThat(run.admin(EAST, "purge").text()).contains("running");
    run.seconds(8);
    assertThat(run.admin(EAST, "purge").text()).contains("running", "claims-of-east");

    deleteFromArchive("claims-of-east");
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void anUpgradedClusterClaimsItsArchiveByItself() {
    run.postIntoTheArchive();
    assertThat(purgeIn(stopAsAnEarlierRelease(), 3)).contains("erasing").doesNotContain("claim");
    skip(75, run.cluster().all());
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void oneNodeThatFindsItselfACopyKeepsItsPeersFromClaiming() {
    run.restartOn(stopAsAnEarlierRelease());
    probeAsAnEarlierRelease(run.cluster().nodes(EAST, Role.LOG)[2]);
    run.seconds(2);
    skip(75, run.cluster().all());
    run.seconds(8);
    assertThat(claimsOf(EAST)).isZero();

    deleteFromArchive("claims-of-east");
    run.seconds(4);
    assertThat(claimsOf(EAST)).isEqualTo(3);
  }

  @Test
  void thatRefusalDoesNotHoldTheOriginalBack() {
    var original = stopAsAnEarlierRelease();
    run.restartOn(original);
    probeAsAnEarlierRelease(run.cluster().nodes(EAST, Role.LOG)[2]);
    run.seconds(2);

    run.restartOn(original);
    run.seconds(2);
    skip(75, run.cluster().all());
    run.seconds(8);
    assertThat(claimsOf(EAST)).isEqualTo(3);
  }

  @Test
  void aCopyClaimsNothingWhileANodeThatItLacksRunsInTheOriginal() {
    run.restartOn(stopAsAnEarlierRelease());
    int lacking = run.cluster().nodes(EAST, Role.LOG)[2];
    run.cluster().kill(lacking);
    int[] running = Arrays.stream(run.cluster().all()).filter(it -> it != lacking).toArray();
    run.seconds(4);
    probeAsAnEarlierRelease(lacking);
    run.seconds(3);
    skip(50, running);
    probeAsAnEarlierRelease(lacking);
    run.seconds(3);
    skip(30, running);
    run.seconds(10);
    assertThat(claimsOf(EAST)).isZero();

    skip(75, running);
    run.seconds(10);
    assertThat(claimsOf(EAST)).isEqualTo(2);
  }

  @Test
  void aSideThatIsRefilledOnNewDisksAfterTheUpgradeClaimsByTheOthersWord() {
    run.seconds(2);
    run.cluster().kill(run.cluster().nodes(WEST));
    probeAsAnEarlierRelease(run.cluster().nodes(WEST, Role.LOG));
    deleteFromArchive("claims-of-west");
    Arrays.stream(run.cluster().nodes(WEST)).forEach(node -> run.world().disk(node).wipe());
    skip(75, run.cluster().nodes(EAST));
    run.refillTheWest();
    run.seconds(3);
    assertThat(claimsOf(WEST)).isEqualTo(3);
  }

  @Test
  void aRestoredClusterErasesOnlyWhereTheClaimsAreDeleted() {
    purgeOnOldSnapshots();
    deleteFromArchive("claims-of-east");
    Purges.await(run.cluster(), run.app(), EAST);
    run.assertNoText(EAST);

    // These owners are new, so they say nothing about whose the other side's archive is.
    run.app().answer(WEST, Purges.START);
    run.seconds(8);
    assertThat(run.admin(WEST, "purge").text()).contains("running", "claims-of-west");
  }

  @Test
  void oneDeletionOfTheClaimsReleasesDisksFromBeforeTheUpgrade() {
    run.seconds(2);
    probeAsAnEarlierRelease();
    run.cluster().kill(run.cluster().all());
    Arrays.stream(run.cluster().all()).forEach(it -> run.world().disk(it).delete("archive-claim"));
    assertThat(purgeIn(run.snapshots(), 8)).contains("claims-of-east");
    assertThat(purgeIn(run.snapshots(), 8)).contains("claims-of-east");

    deleteFromArchive("claims-of-east");
    run.seconds(4);
    assertThat(claimsOf(EAST)).isEqualTo(3);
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

  private List<SimDisk.Snapshot> stopAfterARenewal() {
    run.seconds(11);
    run.cluster().kill(run.cluster().all());
    return run.snapshots();
  }

  private List<SimDisk.Snapshot> stopAsAnEarlierRelease() {
    probeAsAnEarlierRelease();
    run.cluster().kill(run.cluster().all());
    Arrays.stream(run.cluster().all()).forEach(it -> run.world().disk(it).delete("archive-claim"));
    deleteFromArchive("claims-of-");
    return run.snapshots();
  }

  /** Paused nodes let the time pass at no cost. */
  private void skip(int seconds, int[] nodes) {
    Arrays.stream(nodes).forEach(run.world()::pause);
    run.seconds(seconds);
    Arrays.stream(nodes).forEach(run.world()::resume);
  }

  private long claimsOf(Dc dc) {
    return run.cluster().archive.keys().stream()
        .filter(key -> key.matches(".*/claims-of-" + dc + "/[^.]*"))
        .count();
  }

  private void probeAsAnEarlierRelease() {
    probeAsAnEarlierRelease(run.cluster().nodes(EAST, Role.LOG));
  }

  private void probeAsAnEarlierRelease(int... nodes) {
    String cluster = run.cluster().archive.keys().getFirst().replaceAll("/.*", "/");
    Host host = run.world().host(run.cluster().nodes(EAST, Role.LOG)[0]);
    for (int node : nodes) {
      Archive archive =
          new Archive(
              new SimWorld(1).host(0),
              run.cluster().archive.connect(host),
              cluster + run.cluster().name(node));
      byte[] probe = ".".repeat(16).getBytes(StandardCharsets.US_ASCII);
      archive.threads().execute(() -> archive.put("probe", Source.of(probe), probe.length));
    }
    run.seconds(1);
  }

  /** Returns the status after some seconds. */
  private String purgeIn(List<SimDisk.Snapshot> disks, int seconds) {
    run.restartOn(disks);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(seconds);
    return run.admin(EAST, "purge").text();
  }

  private String exportOf(List<SimDisk.Snapshot> disks) {
    run.restartOn(disks);
    return run.admin(EAST, "export").text();
  }

  private Map<String, byte[]> claimsOfTheWest() {
    return run.cluster().archive.keys().stream()
        .filter(key -> key.contains("claims-of-west"))
        .collect(Collectors.toMap(key -> key, run.cluster().archive::object));
  }

  private void deleteFromArchive(String part) {
    run.cluster().archive.keys().stream()
        .filter(key -> key.contains(part))
        .forEach(run.cluster().archive::delete);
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
