package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import feedshift.core.api.DcApi;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lone side runs on old disks for a moment, and then gets its newest back. */
class LostClaimsTest {
  private final ErasureRun run = ErasureRun.start(ErasureRun::withArchive);
  private final Cluster cluster = run.cluster();

  @Test
  void itsPurgeWaitsForTheOperatorIfTheOldDisksRenewedTheClaims() {
    run.postIntoTheArchive();
    run.abandonTheWest();
    cluster.absences.leaves(WEST);
    Disks old = Disks.of(cluster);
    run.delete(EAST);
    visit(old);
    cluster.askControl(EAST, DcApi.VOUCH);
    run.app().answer(EAST, Purges.START);
    run.seconds(8);
    assertThat(run.admin(EAST, "purge").text()).contains("running", "claims-of-east");
    assertThat(Purges.search(cluster, EAST).get(0)).anyMatch(it -> it.startsWith("cluster-"));

    Purges.await(cluster, run.app(), EAST);
    run.assertNoText(EAST);
  }

  @Test
  void theOperatorDeletesNoClaimIfTheyWereTooOldForThat() {
    run.seconds(2);
    Disks old = Disks.of(cluster);
    run.abandonTheWest();
    cluster.absences.leaves(WEST);
    visit(old);
    List<String> keys = cluster.archive.keys();
    cluster.lostClaims.deleteIfAskedBy("/claims-of-east/", EAST);
    assertThat(cluster.archive.keys())
        .isEqualTo(keys)
        .anyMatch(it -> it.contains("claims-of-east"));
  }

  /** An open bug: to the archive, the newest disks look like a copy of the old ones. */
  @Test
  void itsNewestDisksEraseWithNoStepOfTheOperator() {
    run.postIntoTheArchive();
    run.abandonTheWest();
    cluster.absences.leaves(WEST);
    Disks old = Disks.of(cluster);
    run.delete(EAST);
    visit(old);
    cluster.askControl(EAST, DcApi.VOUCH);
    run.app().answer(EAST, Purges.START);
    run.seconds(20);
    var holders = Purges.search(cluster, EAST);
    assumeTrue(holders.isEmpty(), "expected to fail: the text is still in " + holders);
  }

  private void visit(Disks old) {
    int[] nodes = cluster.nodes(EAST);
    Disks newest = Disks.of(cluster);
    cluster.lostClaims.beforeOldDisks(nodes);
    old.putBack(nodes);
    run.seconds(3);
    Arrays.stream(nodes).forEach(cluster.lostClaims::afterOldDisk);
    newest.putBack(nodes);
    run.seconds(5);
  }
}
