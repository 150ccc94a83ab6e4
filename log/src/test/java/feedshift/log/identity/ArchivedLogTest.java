package feedshift.log.identity;

import static feedshift.core.api.LogApi.Outcome.CONFLICT;
import static feedshift.core.api.LogApi.Outcome.DUPLICATE;
import static feedshift.core.api.LogApi.Outcome.SAVED;
import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.log.TestCluster.CLIENT;
import static feedshift.log.TestCluster.EAST_LOG;
import static feedshift.log.TestCluster.LIMIT;
import static feedshift.log.TestCluster.WEST_LOG;
import static feedshift.log.TestCluster.ids;
import static feedshift.log.TestCluster.outcomes;
import static feedshift.log.TestCluster.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Outcome;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.Dc;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.log.TestCluster;
import feedshift.log.partition.DiskReserve;
import feedshift.log.partition.Places;
import feedshift.runtime.Refused;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimObjectStore.State;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas that may keep 1 MiB each, and know their last 1,000 identities by identity alone. */
class ArchivedLogTest {
  private static final long LOCAL_BYTES = 1 << 20;
  private static final long START = 1_700_000_000_000L;
  private static final int MANY = 40_000;

  private final SimWorld world = new SimWorld(1);
  private final TestCluster cluster;
  private final List<Event> sent = new ArrayList<>();

  ArchivedLogTest() {
    world.setMachine(2, 1 << 20);
    ArchiveConfig archive = ArchiveConfig.inFolder(LOCAL_BYTES >> 20, "/archive");
    cluster =
        new TestCluster(
            world, config -> config.withLog(1000L, new ArchiveConfig.PerDc(archive, archive)));
  }

  private static Event event(int id) {
    return id % 200 == 0
        ? new Event(id % 97, id, START + id, EventType.CHECKIN, 7, 0, 0, null, null)
        : new Event(id % 97, id, START + id, EventType.LIKE, 5, 1, 0, null, null);
  }

  private void send(int count) {
    for (int left = count; left > 0; left -= 200) {
      List<Event> batch =
          IntStream.range(sent.size(), sent.size() + 200).mapToObj(ArchivedLogTest::event).toList();
      assertEquals(Set.of(SAVED), Set.copyOf(outcomes(cluster.append(EAST, batch))));
      sent.addAll(batch);
      world.runFor(Duration.ofMillis(100));
    }
  }

  private void fill() {
    send(MANY);
    world.runFor(Duration.ofSeconds(3));
    assertTrue(cluster.archive.keys().stream().anyMatch(key -> key.contains("/0-past.times")));
  }

  private List<Outcome> sendAlone(int node, List<Event> events) {
    LogApi.Append append = new LogApi.Append(0, request(events).events(), false, true);
    return outcomes(world.call(CLIENT, node, LogApi.APPEND, append, Duration.ofSeconds(6)));
  }

  private void assertHasAll(int node) {
    assertEquals(ids(sent), ids(cluster.counted(node, Places.START, new Place(sent.size(), 0))));
  }

  @Test
  void disksStayWithinTheirLimitAndEveryEventStaysKnown() {
    for (int round = 0; round < 50; round++) {
      send(4000);
      for (int node : new int[] {EAST_LOG[round % 3], WEST_LOG[round % 3]}) {
        long used = world.disk(node).usedBytes();
        assertTrue(used < LOCAL_BYTES, used + " bytes in round " + round);
      }
    }
    cluster.awaitReported(WEST, sent.size(), 0);
    for (Dc dc : Dc.values()) {
      assertHasAll(cluster.leader(dc));
      assertEquals(
          Set.of(DUPLICATE), Set.copyOf(sendAlone(cluster.leader(dc), sent.subList(0, 20_000))));
    }
    Event otherContent = new Event(1, 1, START + 1, EventType.UNLIKE, 5, 1, 0, null, null);
    assertEquals(List.of(CONFLICT), sendAlone(cluster.leader(EAST), List.of(otherContent)));
  }

  @Test
  void anArchiveThatHangsHoldsUpOnlyOldEvents() {
    fill();
    cluster.archive.setDelay(Duration.ofHours(1));
    int leader = cluster.leader(EAST);
    List<Event> old = sent.subList(1, 2);
    for (int i = 0; i < 200; i++) {
      var _ =
          cluster.start(
              leader, LogApi.APPEND, new LogApi.Append(0, request(old).events(), false, true));
      var _ =
          cluster.start(
              leader, LogApi.EVENTS, new LogApi.EventsQuery(0, Places.START, new Place(9, 0)));
    }
    long start = world.nanoTime();
    Refused merged =
        assertThrows(Refused.class, () -> world.call(CLIENT, leader, LogApi.APPEND, request(old)));
    assertEquals(Refused.Reason.NEEDS_ARCHIVE, merged.reason());
    assertEquals(List.of(SAVED), sendAlone(leader, List.of(event(MANY))));
    assertEquals(1, cluster.counted(leader, new Place(MANY, 0), new Place(MANY + 1, 0)).size());
    assertTrue(world.nanoTime() - start < Duration.ofMillis(200).toNanos());
    cluster.awaitReported(WEST, MANY + 1, 0);
    assertEquals(
        Refused.Reason.NEEDS_ARCHIVE,
        assertThrows(Refused.class, () -> sendAlone(leader, old)).reason());
  }

  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void anArchiveThatIsKnownToHangHoldsNoFurtherRequest() {
    fill();
    cluster.archive.setDelay(Duration.ofHours(1));
    int leader = cluster.leader(EAST);
    assertThrows(Refused.class, () -> sendAlone(leader, sent.subList(1, 2)));
    long start = world.nanoTime();
    assertThrows(Refused.class, () -> sendAlone(leader, sent.subList(2, 3)));
    Duration held = Duration.ofNanos(world.nanoTime() - start);
    KnownIssue.unless(held.toSeconds() < 1, "it was held for " + held);
  }

  @Test
  void aBurstOfOldEventsWaitsItsTurnAtTheArchive() {
    fill();
    cluster.archive.setDelay(Duration.ofMillis(20));
    int leader = cluster.leader(EAST);
    var answers =
        sent.subList(0, 300).stream()
            .map(old -> new LogApi.Append(0, request(List.of(old)).events(), false, true))
            .map(append -> cluster.start(leader, LogApi.APPEND, append))
            .toList();
    world.runFor(Duration.ofSeconds(4));
    answers.forEach(answer -> assertEquals(List.of(DUPLICATE), outcomes(answer.resultNow())));
  }

  @Test
  void aLargeRequestOfScatteredOldEventsTakesShortTurnsAndGoesOnWhenItIsSentAgain() {
    fill();
    world.runFor(Duration.ofSeconds(30));
    cluster.archive.takeMostReadsInATask();
    cluster.archive.setDelay(Duration.ofMillis(500));
    int leader = cluster.leader(EAST);
    List<Event> scattered = IntStream.range(0, 3000).mapToObj(i -> sent.get(10 * i + 1)).toList();
    List<Outcome> outcomes = List.of();
    int attempts = 0;
    while (outcomes.isEmpty() && attempts++ < 20) {
      try {
        outcomes = sendAlone(leader, scattered);
      } catch (Refused refusal) {
        assertEquals(Refused.Reason.OVERLOADED, refusal.reason());
      }
    }
    assertEquals(Set.of(DUPLICATE), Set.copyOf(outcomes));
    int reads = cluster.archive.takeMostReadsInATask();
    assertTrue(reads <= 16, reads + " reads in one task");
    assertTrue(attempts > 1, "the request is meant to outlast one attempt");
  }

  @Test
  void aSideThatHasLongWrittenNothingNeedsNoArchiveToBeMirrored() {
    cluster.append(WEST, List.of(event(MANY + 1)));
    fill();
    cluster.archive.setState(State.DOWN);
    cluster.append(WEST, List.of(event(MANY + 2)));
    cluster.awaitReported(EAST, MANY, 2);
  }

  @Test
  void allReplicasRestartAndTakeWritesWhileTheArchiveIsDown() {
    fill();
    cluster.archive.setState(State.DOWN);
    for (int node : EAST_LOG) {
      world.powerLoss(node);
      cluster.boot(node);
    }
    cluster.awaitReady();
    send(MANY);
    assertTrue(world.disk(EAST_LOG[0]).usedBytes() > LOCAL_BYTES);

    cluster.archive.setState(State.UP);
    world.runFor(Duration.ofSeconds(10));
    assertTrue(world.disk(EAST_LOG[0]).usedBytes() < LOCAL_BYTES);
    assertHasAll(EAST_LOG[0]);
  }

  @Test
  void theMirrorCatchesUpFromTheArchiveAndFindsOldRepeatsWithoutIt() {
    fill();
    world.partition(EAST_LOG, WEST_LOG);
    send(MANY);
    world.runFor(Duration.ofSeconds(3));
    // The west knows none of the later events, and makes twins of the earlier ones.
    List<Event> repeats = new ArrayList<>(sent.subList(MANY, MANY + 200));
    repeats.addAll(sent.subList(0, 200));
    sendAlone(cluster.leader(WEST), repeats);
    cluster.archive.setState(State.DOWN);
    world.heal();
    Place end = new Place(2 * MANY, 400);
    world.runUntil(() -> end.equals(cluster.reported[EAST.ordinal()]), Duration.ofSeconds(2));

    cluster.archive.setState(State.UP);
    for (Dc dc : Dc.values()) {
      cluster.awaitReported(dc, 2 * MANY, 400);
      assertEquals(ids(sent), ids(cluster.counted(cluster.leader(dc), Places.START, end)));
    }
  }

  @Test
  void whatTheOtherSideLacksStaysLocal() {
    world.partition(EAST_LOG, WEST_LOG);
    send(MANY);
    world.runFor(Duration.ofSeconds(3));

    cluster.archive.setState(State.DOWN);
    world.heal();

    cluster.awaitReported(WEST, MANY, 0);
  }

  @Test
  void aDiskThatIsRunningOutIsRelievedInAPartitionToo() {
    for (int node : EAST_LOG) {
      world.disk(node).setCapacity(2 * DiskReserve.BYTES);
    }
    world.partition(EAST_LOG, WEST_LOG);
    send(MANY);
    world.runFor(Duration.ofSeconds(3));
    assertTrue(cluster.archive.keys().stream().anyMatch(key -> key.contains("/raft/")));

    world.heal();

    cluster.awaitReported(WEST, MANY, 0);
  }

  /** Their last entry is not known to be committed until they have elected a leader. */
  @Test
  void replicasThatRestartTogetherKeepTheirPostDirectories() {
    fill();
    cluster.archive.setState(State.DOWN);
    for (int round = 0; round < 2; round++) {
      send(200);
      world.runFor(Duration.ofSeconds(35)); // the directories are saved
      Arrays.stream(EAST_LOG).forEach(world::kill);
      world.setLoss((_, _, method) -> method.equals("raft.message"));
      Arrays.stream(EAST_LOG).forEach(cluster::boot);
      world.runFor(Duration.ofSeconds(1));
      world.setLoss((_, _, _) -> false);

      cluster.awaitReady();
    }
  }

  @Test
  void anEmptyReplicaAndALostIndexAreMadeAgainFromTheArchive() {
    fill();
    world.kill(EAST_LOG[1]);
    world.disk(EAST_LOG[1]).wipe();
    cluster.boot(EAST_LOG[1]);
    cluster.awaitReady();
    world.kill(EAST_LOG[2]);
    world.disk(EAST_LOG[2]).folder("log-0").delete(IdentityIndex.FOLDER);
    cluster.boot(EAST_LOG[2]);
    cluster.awaitReady();

    world.kill(EAST_LOG[0]);
    send(200);
    assertHasAll(EAST_LOG[1]);
    assertHasAll(EAST_LOG[2]);
    assertEquals(Set.of(DUPLICATE), Set.copyOf(sendAlone(cluster.leader(EAST), sent)));
  }

  @Test
  void anIndexThatIsDamagedWhileItRunsIsRebuiltFromTheArchive() {
    fill();
    int node = cluster.leader(EAST);
    world.disk(node).files().stream()
        .filter(file -> file.endsWith(".times"))
        .forEach(file -> world.disk(node).damage(file, 0, (int) world.disk(node).size(file)));
    send(10_000);
    cluster.awaitReady();

    assertEquals(1, cluster.counter(node, "index_rebuilds"));
    assertHasAll(node);
  }

  @Test
  void aLeaderWhoseArchivedIdentitiesAreDamagedLetsAnotherAnswer() {
    fill();
    int damaged = cluster.leader(EAST);
    cluster.archive.keys().stream()
        .filter(key -> key.contains("/n" + damaged + "/") && key.contains(".times"))
        .forEach(cluster.archive::delete);
    assertThrows(Refused.class, () -> sendAlone(damaged, sent.subList(0, 10)));
    world.runUntil(() -> cluster.leader(EAST) != damaged, LIMIT);

    assertFalse(sendAlone(cluster.leader(EAST), sent.subList(0, 10)).contains(SAVED));
    assertEquals(0, cluster.counter(damaged, "index_rebuilds"));
  }
}
