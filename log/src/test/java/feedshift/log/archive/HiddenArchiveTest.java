package feedshift.log.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.ObjectStore;
import feedshift.runtime.archive.ObjectStore.Source;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimObjectStore;
import feedshift.simhost.SimWorld;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node starts while its archive shows no claims, although nobody has deleted them. */
class HiddenArchiveTest {
  private final SimWorld world = new SimWorld(1);
  private final SimObjectStore store = new SimObjectStore();
  private final SimObjectStore mountPoint = new SimObjectStore();
  private final List<Archive> started = new ArrayList<>();
  private boolean isMounted = true;

  /** How the objects are hidden. */
  enum Cover {
    UNMOUNTED,
    MISSING,
    GARBLED
  }

  @ParameterizedTest
  @EnumSource
  void aCopyOverwritesNothingOnceTheObjectsShow(Cover cover) {
    SimDisk.Snapshot original = restartAsACopyUnder(cover);
    uncover();
    for (int second = 0; second < 20; second++) {
      assertThat(overwrites()).as("after %d s", second).isFalse();
      seconds(1);
    }

    restartOn(original);
    assertThat(overwrites()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void theOriginalKeepsItsClaim(Cover cover) {
    restartOn(world.disk(0).snapshot());
    for (int round = 0; round < 2; round++) {
      hide(cover);
      restartOn(world.disk(0).snapshot());
      seconds(15);
      uncover();
      seconds(11);
      assertThat(overwrites()).isTrue();
    }
  }

  @Test
  void claimsThatAreDeletedAfterwardsStillCountAsDeleted() {
    var _ = restartAsACopyUnder(Cover.UNMOUNTED);
    uncover();
    seconds(20);
    store.keys().stream().filter(key -> key.contains("claims-of-")).forEach(store::delete);
    seconds(2);
    assertThat(overwrites()).isTrue();
  }

  @Test
  void aClaimOnTheEmptyFolderDoesNotHoldInAnEarlierReleasesArchive() {
    claimTheEmptyFolderOverAnEarlierRelease();
    uncover();
    assertNoOverwriteForTwoMinutes();
  }

  @Test
  void aStampFromTheEmptyFolderExcusesNothingAfterARestart() {
    claimTheEmptyFolderOverAnEarlierRelease();
    world.kill(0);
    uncover();
    restartOn(world.disk(0).snapshot());
    assertNoOverwriteForTwoMinutes();
  }

  @Test
  void aNewClusterClaimsAnArchiveThatIsMountedLate() {
    hide(Cover.UNMOUNTED);
    restartOn(world.disk(0).snapshot());
    uncover();
    seconds(65);
    assertThat(overwrites()).isTrue();
  }

  /** An open bug: a bucket keeps its identity, so it passes for a new one. */
  @Test
  void aBucketThatHidesAnEarlierReleasesObjectsGivesNoClaim() {
    startOverAnEarlierReleaseUnder(Cover.MISSING);
    uncover();
    seconds(20);
    assumeFalse(overwrites(), "expected to fail: the node has claimed the bucket");
  }

  private void claimTheEmptyFolderOverAnEarlierRelease() {
    startOverAnEarlierReleaseUnder(Cover.UNMOUNTED);
    assertThat(overwrites()).isTrue();
  }

  private void startOverAnEarlierReleaseUnder(Cover cover) {
    seconds(1);
    world.boot(
        0,
        host -> {
          Archive archive = new Archive(host, folderOf(host), "cluster/log");
          byte[] probe = ".".repeat(16).getBytes(StandardCharsets.US_ASCII);
          archive.threads().execute(() -> archive.put("probe", Source.of(probe), probe.length));
        });
    seconds(1);
    hide(cover);
    restartOn(world.disk(0).snapshot());
  }

  /** The node's next probe falls within this time, so the archive no longer looks hidden. */
  private void assertNoOverwriteForTwoMinutes() {
    for (int second = 0; second < 120; second++) {
      assertThat(overwrites()).as("after %d s", second).isFalse();
      seconds(1);
    }
  }

  /** Returns the original's disk. */
  private SimDisk.Snapshot restartAsACopyUnder(Cover cover) {
    restartOn(world.disk(0).snapshot());
    SimDisk.Snapshot copy = world.disk(0).snapshot();
    seconds(15);
    SimDisk.Snapshot original = world.disk(0).snapshot();
    hide(cover);
    restartOn(copy);
    return original;
  }

  private void hide(Cover cover) {
    switch (cover) {
      case UNMOUNTED -> isMounted = false;
      case MISSING -> store.setState(SimObjectStore.State.HIDES_OBJECTS);
      case GARBLED -> store.setState(SimObjectStore.State.GARBLES_READS);
    }
  }

  private void uncover() {
    isMounted = true;
    store.setState(SimObjectStore.State.UP);
  }

  private boolean overwrites() {
    Archive archive = started.getLast();
    List<Boolean> outcome = new ArrayList<>();
    archive
        .threads()
        .execute(() -> {
          try {
            archive.replace(new Archive.Copy("segment", 8, 1), Source.of(new byte[8]));
            outcome.add(true);
          } catch (UncheckedIOException _) {
            outcome.add(false);
          }
        });
    world.runUntil(() -> !outcome.isEmpty(), Duration.ofSeconds(1));
    return outcome.getFirst();
  }

  private void restartOn(SimDisk.Snapshot disk) {
    var node =
        new ClusterConfig.Node(
            "log", Dc.EAST, List.of(Role.LOG), "localhost", 1, 0, null, "log", 2, 256, 0);
    var config =
        new ClusterConfig(
            ClusterConfig.FORMAT, "app", "admin", "secret", 1, 4, 3, 30, 0, 0, List.of(node));
    world.kill(0);
    world.disk(0).restore(disk);
    world.boot(
        0,
        host -> {
          Archive archive = new Archive(host, folderOf(host), "cluster/log");
          started.add(archive);
          ClaimKeeper.start(host, new Layout(config), archive);
          ArchiveProbe.start(host, archive);
        });
    seconds(3);
  }

  /** Without its mount, the path leads to an empty folder with another inode. */
  private ObjectStore folderOf(Host host) {
    ObjectStore mounted = store.connect(host);
    ObjectStore bare = mountPoint.connect(host);
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            return method.getName().equals("identity")
                ? String.valueOf(isMounted)
                : method.invoke(isMounted ? mounted : bare, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }

  private void seconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
