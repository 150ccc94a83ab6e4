package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.api.LogApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.log.recovery.OldLogApi;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only copy of a saved event is on a log node of the west that has no seat. */
class StrandedLogsTest {
  private final SimWorld world = new SimWorld(5);
  private final Shape shape = Shape.plain(1 << 20);
  private final Cluster cluster =
      new Cluster(world, shape, Reseating.withSpares(shape.config(), shape, 1), new Diary(world));
  private final App app = new App(cluster);
  private final int[] logs = cluster.nodes(Dc.WEST, Role.LOG);
  private final int giver = logs[2];
  private final int[] holders = {logs[0], logs[1], logs[3]};
  private final int partition = cluster.layout.partitionOf(Scenario.AUTHOR);
  private final String folder = "log-" + partition;

  private void savePhotos() {
    app.save(Dc.WEST, app.photo(Scenario.AUTHOR, 1));
    world.runFor(Duration.ofSeconds(2));
    cluster.cutLink();
    app.save(Dc.WEST, app.photo(Scenario.AUTHOR, 2));
    world.runFor(Duration.ofSeconds(1));
  }

  private boolean hasGivenSeat() {
    return cluster.files.layoutOf(giver).logPartitionsOf(giver).noneMatch(own -> own == partition);
  }

  private void moveSeatAndLoseTheHoldersDisks() {
    savePhotos();
    new Reseating(cluster).useOnly(Dc.WEST, holders);
    world.runUntil(this::hasGivenSeat, Duration.ofSeconds(30));
    world.runFor(Duration.ofMillis(300));
    cluster.kill(logs);
    IntStream.of(holders).forEach(node -> world.disk(node).wipe());
    world.heal();
  }

  private void refillWith(int... running) {
    cluster.start(running);
    world.runFor(Duration.ofSeconds(3));
    cluster.refill(Dc.WEST);
    world.runFor(Duration.ofSeconds(10));
  }

  private void assertPhotosInBoth(int due) {
    new Reseating(cluster).finish();
    world.runFor(Duration.ofSeconds(3));
    for (Dc dc : Dc.values()) {
      assertThat(app.counter(dc, Scenario.OF_AUTHOR, "photos")).isEqualTo(due);
    }
  }

  @Test
  void aRefillReadsALogThatWasGivenAway() {
    moveSeatAndLoseTheHoldersDisks();
    refillWith(logs);

    assertPhotosInBoth(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsPartitionWaitsUntilThatLogIsReadOrGivenUp(boolean isMended) {
    moveSeatAndLoseTheHoldersDisks();
    String segment = folder + "/raft/00000000000000000001.log";
    long place = world.disk(giver).size(segment) - 5;
    world.disk(giver).damage(segment, place, 1);
    refillWith(logs);

    assertThat(cluster.stuckOldLogs(Dc.WEST))
        .singleElement()
        .asString()
        .contains(cluster.name(giver), folder, "damaged");
    for (int node : holders) {
      assertThatThrownBy(
              () -> world.call(giver, node, LogApi.SAVED, new LogApi.SavedQuery(partition)))
          .hasMessageContaining("yet to be saved again");
    }
    if (isMended) {
      world.disk(giver).files().stream()
          .filter(path -> path.endsWith("-" + segment))
          .forEach(path -> world.disk(giver).damage(path, place, 1));
    } else {
      cluster.decideOnOldLogs(Dc.WEST, false);
      world.runFor(Duration.ofSeconds(10));
      List<String> givenUp =
          world.disk(giver).list().stream().filter(name -> name.endsWith(".given-up")).toList();
      assertThat(givenUp).hasSize(1);
      Folders.remove(cluster, giver, givenUp.getFirst());
    }
    assertPhotosInBoth(isMended ? 2 : 1);
  }

  @Test
  void aDrainedNodeThatMissedTheRefillSavesItsEventsWhenItReturns() {
    savePhotos();
    Disks old = Disks.of(cluster);
    new Reseating(cluster).useOnly(Dc.WEST, holders);
    world.runUntil(() -> !cluster.files.layoutOf(giver).hasLogWork(giver), Duration.ofSeconds(30));
    world.runFor(Duration.ofSeconds(1));
    cluster.kill(logs);
    IntStream.of(holders).forEach(node -> world.disk(node).wipe());
    world.heal();
    refillWith(holders);

    old.putBack(giver);
    world.runFor(Duration.ofSeconds(10));

    assertPhotosInBoth(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefillNeedsADrainedNodeUntilItHasClearedItsLogs(boolean hasCleared) {
    if (hasCleared) {
      Reseating reseating = new Reseating(cluster);
      reseating.useOnly(Dc.WEST, holders);
      reseating.finish();
      world.runFor(Duration.ofMillis(300));
      cluster.kill(cluster.nodes(Dc.WEST));
      IntStream.of(cluster.nodes(Dc.WEST)).forEach(node -> world.disk(node).wipe());
    } else {
      moveSeatAndLoseTheHoldersDisks();
    }
    cluster.start(holders);
    world.runFor(Duration.ofSeconds(2));

    assertThat(cluster.files.layoutOf(holders[0]).mayHoldLog(giver)).isEqualTo(!hasCleared);
  }

  /** A leader of release 0.9.0 never answers that comparison. */
  @Test
  void aDrainIsUndoneWhileTheGivenLogIsStillBeingCompared() {
    savePhotos();
    world.heal();
    world.setLoss((_, _, method) -> method.equals(OldLogApi.CHECKSUM.name()));
    new Reseating(cluster).useOnly(Dc.WEST, holders);
    world.runUntil(this::hasGivenSeat, Duration.ofSeconds(30));
    world.runFor(Duration.ofSeconds(5));
    assertThat(world.disk(giver).list()).contains(folder);

    new Reseating(cluster).useOnly(Dc.WEST, logs[0], logs[1], giver);

    cluster.await(
        () -> cluster.files.layoutOf(giver).hasLogWork(giver) && cluster.isReady(giver),
        Duration.ofSeconds(30),
        () -> "the node has not taken its seats back");
  }

  @Test
  void aHolderThatCannotStoreTheMoveKeepsItsSeat() {
    savePhotos();
    world.heal();
    world.runFor(Duration.ofSeconds(3));
    cluster.kill(logs[3]);
    new Reseating(cluster).useOnly(Dc.WEST, holders);
    world.runFor(Duration.ofSeconds(1));
    // A folder in the place of the roster's next version makes only that write fail.
    var _ = world.disk(giver).folder("roster.new");
    cluster.start(logs[3]);
    world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.files.layoutOf(logs[0]).revocations().seats()).isEmpty();

    world.disk(giver).delete("roster.new");
    assertPhotosInBoth(2);
    assertThat(hasGivenSeat()).isTrue();
  }
}
