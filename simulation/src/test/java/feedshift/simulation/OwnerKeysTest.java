package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.node.Roles;
import feedshift.core.api.ArchiveApi;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Method;
import feedshift.simhost.SimObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A cluster keeps its archives' keys while any log node runs, and gets new ones only by a claim.
 */
class OwnerKeysTest {
  private ErasureRun run = ErasureRun.start(ErasureRun::withArchive);

  @Test
  void aRollingRestartOfALoneSideCostsNoKey() {
    run.postIntoTheArchive();
    run.abandonTheWest();
    run.cluster().absences.leaves(WEST);
    for (int node : logs(EAST)) {
      restart(node);
    }
    assertErasesUnaided();
  }

  @Test
  void aPowerLossOfOneSideAfterTheOtherCostsNoKey() {
    run.postIntoTheArchive();
    for (Dc dc : Dc.values()) {
      restart(run.cluster().nodes(dc));
    }
    assertErasesUnaided();
  }

  @Test
  void aSideWithoutAnArchiveKeepsTheOthersKey() {
    var onlyEast = new ArchiveConfig.PerDc(ArchiveConfig.inFolder(0, "/archive"), null);
    run = ErasureRun.start(config -> config.withLog(100L, onlyEast));
    run.postIntoTheArchive();
    restart(run.cluster().nodes(WEST));
    restart(run.cluster().nodes(EAST));
    assertErasesUnaided();
  }

  @Test
  void anArchiveThatHidesItsObjectsForAWhileCostsNoKey() {
    run.postIntoTheArchive();
    run.cluster().archive.setState(SimObjectStore.State.HIDES_OBJECTS);
    run.seconds(15);
    run.cluster().archive.setState(SimObjectStore.State.UP);
    assertErasesUnaided();
  }

  @Test
  void twoClaimsAtOnceEndInOneKeyOrInARefusal() {
    run.postIntoTheArchive();
    restart(run.cluster().all());
    int[] refusals = {0};
    for (int node : logs(EAST)) {
      run.cluster()
          .clients
          .call(
              node,
              ArchiveApi.CLAIM,
              Method.NONE,
              Duration.ofSeconds(5),
              _ -> {},
              _ -> refusals[0]++);
    }
    run.seconds(5);
    // Each command that was refused sends its claim again.
    for (int again = 0; again < refusals[0]; again++) {
      claimThrough(logs(EAST)[again]);
    }
    assertErasesUnaided();
  }

  @Test
  void aClaimInAnArchiveWithoutAKeyOutbidsTheKeyThatOtherNodesHold() {
    run.postIntoTheArchive();
    claimThrough(logs(EAST)[0]);
    run.cluster().archive.delete(ownersObject());
    int ignorant = logs(EAST)[1];
    run.world().setLoss((_, _, method) -> method.equals(ArchiveApi.SHARE_KEYS.name()));
    restart(ignorant);
    claimThrough(ignorant);
    run.world().setLoss((_, _, _) -> false);
    assertErasesUnaided();
  }

  @Test
  void aFormerOwnerOverwritesNothingFromTheMomentOfAnotherClustersClaim() {
    run.postIntoTheArchive();
    run.delete(EAST);
    List<String> holders = archivedHolders();
    // No log node of this cluster holds the key that the object names from now on.
    run.cluster().archive.damage(ownersObject(), 0);
    run.app().answer(EAST, Purges.START);
    run.seconds(16);
    assertThat(run.admin(EAST, "purge").text()).contains("running", "archive claim --dc east");
    assertThat(archivedHolders()).containsAll(holders);
  }

  @Test
  void anUpgradedClusterOverwritesNothingUntilItsClaimVoidsThoseOfTheEarlierRelease() {
    run.postIntoTheArchive();
    String node = run.cluster().name(logs(EAST)[0]);
    String earlier = ownersObject().replace("owners/east", "claims-of-east/" + node);
    byte[] claim =
        new ByteWriter()
            .putInt(0)
            .putInt(1)
            .putLong(7)
            .putLong(8)
            .putLong(9)
            .putLong(10)
            .putLong(11)
            .toArray();
    Bytes.setInt(claim, 0, Bytes.checksum(claim, Integer.BYTES, claim.length - Integer.BYTES));
    run.cluster().archive.moveTo("first", Map.of(earlier, claim));
    run.cluster().archive.delete(ownersObject());
    restart(run.cluster().all());
    run.delete(EAST);
    List<String> holders = archivedHolders();
    run.app().answer(EAST, Purges.START);
    run.seconds(12);
    assertThat(archivedHolders()).containsAll(holders);

    claimThrough(logs(EAST)[1]);
    assertErasesUnaided();
    assertThat(Bytes.getLong(run.cluster().archive.object(earlier), 2 * Integer.BYTES)).isZero();
  }

  /** The runbook gives that flag to a node of a group that has lost two disks. */
  @Test
  void oneEmptyDiskThatIsMarkedAsANewClusterClaimsNothing() {
    run.postIntoTheArchive();
    run.cluster().kill(run.cluster().all());
    String object = ownersObject();
    run.cluster().archive.delete(object);
    int first = run.cluster().layout.logReplicas(EAST, 0)[0];
    run.world().disk(first).wipe();
    Roles.markNewCluster(run.cluster().layout.node(first), run.world().disk(first));
    restart(run.cluster().all());
    run.seconds(12);
    assertThat(run.cluster().archive.keys()).doesNotContain(object);
  }

  private int[] logs(Dc dc) {
    return run.cluster().nodes(dc, Role.LOG);
  }

  private void restart(int... nodes) {
    Arrays.stream(nodes).forEach(run.world()::powerLoss);
    run.cluster().start(nodes);
    run.cluster().awaitReady(Duration.ofSeconds(30));
  }

  private void claimThrough(int node) {
    run.world()
        .call(
            run.cluster().clientsMachine,
            node,
            ArchiveApi.CLAIM,
            Method.NONE,
            Duration.ofSeconds(5));
  }

  private String ownersObject() {
    return run.cluster().archive.keys().stream()
        .filter(key -> key.endsWith("owners/east"))
        .findFirst()
        .orElseThrow();
  }

  private List<String> archivedHolders() {
    return Purges.search(run.cluster(), EAST).entrySet().stream()
        .flatMap(mark -> mark.getValue().stream().map(file -> file + " " + mark.getKey()))
        .filter(it -> it.startsWith("cluster-"))
        .toList();
  }

  private void assertErasesUnaided() {
    run.cluster().claims.forbid();
    run.delete(EAST);
    run.purgeAndSearch(EAST);
  }
}
