package feedshift.consensus.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.consensus.TestGroup;
import feedshift.consensus.TestGroup.Keeping;
import feedshift.consensus.wire.RaftApi;
import feedshift.runtime.archive.Archive.Ownership;
import feedshift.runtime.archive.Archived;
import feedshift.simhost.SimObjectStore;
import feedshift.simhost.SimObjectStore.State;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
  private static final long LIMIT = 200 << 10;

  private final TestGroup group = new TestGroup(4);
  private final SimWorld world = group.world;
  private final SimObjectStore archive = group.archive;

  @BeforeEach
  void form() {
    group.keeping = Keeping.ARCHIVE;
    group.localBytes = LIMIT;
    group.form();
  }

  private void writeAndArchive() {
    group.write(2000, 1000);
    assertDisksShrink();
  }

  private void assertDisksShrink() {
    world.runFor(Duration.ofSeconds(10));
    for (int node : TestGroup.MEMBERS) {
      assertThat(world.disk(node).usedBytes()).isLessThan(LIMIT + 5000);
    }
  }

  private List<String> keysOf(int node) {
    return archive.keys().stream()
        .filter(key -> key.startsWith("node-" + node) && key.contains(".log."))
        .toList();
  }

  @Test
  void onlyTheArchivesThreadsWaitForIt() {
    writeAndArchive();

    assertThatThrownBy(() -> group.members[0].log.read(1, (_, _, _, _) -> true))
        .isInstanceOf(Archived.class);
    group.assertAllAgree();
  }

  @ParameterizedTest
  @EnumSource(names = "UP", mode = EnumSource.Mode.EXCLUDE)
  void nothingLeavesTheDiskUntilItHasBeenReadBack(State fault) {
    archive.setState(fault);
    group.write(1000, 1000);
    world.runFor(Duration.ofSeconds(10));
    assertThat(group.members).allMatch(member -> member.log.firstLocalIndex() == 1);

    archive.setState(State.UP);
    assertDisksShrink();
    group.assertAllAgree();
  }

  @Test
  void theGroupRestartsAndWritesWhileTheArchiveHangs() {
    writeAndArchive();
    archive.setDelay(Duration.ofHours(1));
    for (int node : TestGroup.MEMBERS) {
      world.powerLoss(node);
      group.start(node, group.lastIndex() - 10);
    }
    long start = world.nanoTime();
    group.write(1000, 1000);
    assertThat(world.nanoTime() - start).isLessThan(Duration.ofSeconds(2).toNanos());
  }

  @Test
  void anEmptyReplicaIsRefilledFromArchivedSegmentsWithinItsLimit() {
    group.write(1500, 8000);
    world.runFor(Duration.ofSeconds(10));
    List<String> before = keysOf(1);
    world.kill(1);
    world.disk(1).wipe();
    group.start(1);
    long[] most = {0};
    world.runUntil(
        () -> {
          most[0] = Math.max(most[0], world.disk(1).usedBytes());
          return group.members[1].log.isCurrent();
        },
        TestGroup.PATIENCE);

    assertThat(most[0]).isLessThan(LIMIT + 2 * RaftApi.BATCH_BYTES);
    group.assertAllAgree();
    assertThat(keysOf(1)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyReplicaFindsItsObjectsUnderOtherKeysThanItsPeers(boolean wasTheVisitor) {
    group.write(500, 1000);
    group.archives.forEach((node, own) ->
        own.setOwnership((node == 1) == wasTheVisitor ? Ownership.FOREIGN : Ownership.OWNED));
    group.write(300, 1000);
    assertDisksShrink();
    group.archives.values().forEach(own -> own.setOwnership(Ownership.OWNED));
    writeAndArchive();
    List<String> before = keysOf(1);

    world.kill(1);
    world.disk(1).wipe();
    group.start(1);

    group.assertAllAgree();
    assertDisksShrink();
    assertThat(group.archives.values()).allMatch(own -> own.damageCount() == 0);
    assertThat(keysOf(1)).isEqualTo(before);
  }

  @Test
  void copiesThatAreAllDamagedInDifferentPlacesMendEachOther() {
    writeAndArchive();
    for (int node : TestGroup.MEMBERS) {
      archive.damage(keysOf(node).getFirst(), 100 + 5000 * node);
      archive.delete(keysOf(node).get(3 + 3 * node));
    }
    group.assertAllAgree();
    assertDisksShrink();

    for (int node : TestGroup.MEMBERS) {
      world.kill(node);
      group.start(node, group.lastIndex());
    }
    group.awaitHealthy();
    assertThat(group.members).allMatch(member -> member.readInto(new TreeMap<>()));
  }

  @Test
  void anArchiveThatSeemsEmptyForAWhileLosesNothing() {
    writeAndArchive();
    archive.setState(State.HIDES_OBJECTS);
    assertThat(group.members).noneMatch(member -> member.readInto(new TreeMap<>()));
    group.write(100, 1000);
    world.runFor(Duration.ofSeconds(10));

    archive.setState(State.UP);
    group.assertAllAgree();
    assertDisksShrink();
  }

  @Test
  void damageThatNobodyReadsIsFoundAndRepaired() {
    writeAndArchive();
    String key = keysOf(1).get(5);
    archive.delete(key);

    world.runFor(Scrub.FIRST_DELAY.plusSeconds(20));
    assertThat(archive.keys()).contains(key);
  }

  @Test
  void aLostListOfArchivedSegmentsIsMadeAgain() {
    writeAndArchive();
    world.kill(2);
    world.disk(2).folder("raft").delete("archived");
    group.start(2, group.lastIndex());

    assertDisksShrink();
    assertThat(group.members[2].readInto(new TreeMap<>())).isTrue();
  }

  @Test
  void aNodeDoesNotStartWithoutItsArchive() {
    writeAndArchive();
    world.kill(2);
    group.keeping = Keeping.LOCAL;
    assertThatThrownBy(() -> group.start(2)).hasMessageContaining("the cluster file names none");
  }
}
