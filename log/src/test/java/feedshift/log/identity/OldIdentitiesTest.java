package feedshift.log.identity;

import static feedshift.core.api.LogApi.Outcome.CONFLICT;
import static feedshift.core.api.LogApi.Outcome.DUPLICATE;
import static feedshift.core.api.LogApi.Outcome.SAVED;
import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.log.TestCluster.CLIENT;
import static feedshift.log.TestCluster.EAST_LOG;
import static feedshift.log.TestCluster.WEST_LOG;
import static feedshift.log.TestCluster.ids;
import static feedshift.log.TestCluster.outcomes;
import static feedshift.log.TestCluster.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Outcome;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.log.TestCluster;
import feedshift.log.partition.Places;
import feedshift.runtime.Bytes;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that knows only its last 500 identities by identity alone. */
class OldIdentitiesTest {
  private static final long RECENT = 500;
  private static final long START = 1_700_000_000_000L;

  private TestCluster cluster = cluster(1);
  private final List<Event> sent = new ArrayList<>();

  private static TestCluster cluster(long seed) {
    SimWorld world = new SimWorld(seed);
    world.setMachine(2, 256 << 10);
    return new TestCluster(world, config -> config.withLog(RECENT, null));
  }

  private static Event like(long id, long time, long post) {
    return new Event(id % 97, id, time, EventType.LIKE, 5, post, 0, null, null);
  }

  private static Event post(long id, long time, long restaurant) {
    return new Event(id % 97, id, time, EventType.CHECKIN, restaurant, 0, 0, null, null);
  }

  /** Sends fresh events. Every tenth is a post, and three share each millisecond. */
  private void send(Dc dc, int count) {
    for (int left = count; left > 0; left -= 100) {
      List<Event> batch =
          IntStream.range(sent.size(), sent.size() + 100)
              .mapToObj(
                  id -> id % 10 == 0 ? post(id, START + id / 3, 7) : like(id, START + id / 3, 1))
              .toList();
      assertFalse(outcomes(cluster.append(dc, batch)).contains(CONFLICT));
      sent.addAll(batch);
      cluster.world.runFor(Duration.ofMillis(50));
    }
  }

  private Outcome outcome(Dc dc, Event event) {
    return outcomes(cluster.append(dc, List.of(event))).getFirst();
  }

  private void assertAllAreDuplicates(Dc dc) {
    assertEquals(Set.of(DUPLICATE), Set.copyOf(outcomes(cluster.append(dc, sent))));
  }

  private static List<String> files(SimDisk disk, String part) {
    return disk.files().stream().filter(file -> file.contains(part)).toList();
  }

  @Test
  void aLeaderThatCannotReadItsOldIdentitiesRebuildsThem() {
    send(EAST, 4000);
    cluster.world.runFor(Duration.ofSeconds(3));
    int leader = cluster.leader(EAST);
    SimDisk disk = cluster.world.disk(leader);
    files(disk, "past.times").forEach(file -> disk.failReads(file, 0, disk.size(file)));

    assertEquals(SAVED, outcome(WEST, like(1_000_000, START + 5, 1)));

    cluster.awaitReported(EAST, 4000, 1);
    assertAllAreDuplicates(EAST);
    assertEquals(0, cluster.counter(leader, "index_rebuilds"), "the error may yet pass");
    cluster.world.runFor(Duration.ofSeconds(11));
    assertEquals(1, cluster.counter(leader, "index_rebuilds"));
    cluster.awaitReady();
    assertAllAreDuplicates(EAST);
  }

  @Test
  void idsThatShareAPublicHashAndATimeStayApart() {
    List<Event> chosen =
        LongStream.range(1000, 1100)
            .filter(actor -> -Bytes.mix(actor) >= 0)
            .mapToObj(actor ->
                new Event(actor, -Bytes.mix(actor), START, EventType.LIKE, 5, 1, 0, null, null))
            .toList();
    assertEquals(SAVED, outcome(EAST, chosen.getFirst()));
    send(EAST, 4000);
    assertEquals(DUPLICATE, outcome(EAST, chosen.getFirst()));
    assertEquals(SAVED, outcome(EAST, chosen.getLast()));
  }

  @Test
  void anOldEventIsStillKnownByItsTimeAndAPostByItsIdentity() {
    send(EAST, 4000);
    cluster.awaitReported(WEST, 4000, 0);
    for (Dc dc : Dc.values()) {
      assertAllAreDuplicates(dc);
      assertEquals(CONFLICT, outcome(dc, like(3, START + 1, 2)), "the same time");
      assertEquals(CONFLICT, outcome(dc, post(10, START + 9999, 7)), "a post's identity");
      assertEquals(CONFLICT, outcome(dc, like(3501, START + 9999, 1)), "a recent identity");
    }
    Event further = like(3, START + 9999, 1);
    assertEquals(SAVED, outcome(EAST, further));
    assertEquals(DUPLICATE, outcome(EAST, further));
    assertEquals(DUPLICATE, outcome(EAST, sent.get(3)));
  }

  @Test
  void anOldCommentIsStillKnownByItsIdentity() {
    LongFunction<Event> commentAt =
        time -> new Event(1000, 1, time, EventType.COMMENT, 5, 1, 0, new byte[] {'a'}, null);
    assertEquals(SAVED, outcome(EAST, commentAt.apply(START)));
    send(EAST, 4000);
    assertEquals(DUPLICATE, outcome(EAST, commentAt.apply(START)));
    assertEquals(CONFLICT, outcome(EAST, commentAt.apply(START + 9999)));
  }

  @Test
  void freshEventsNeedNoColdLookupThoughSomeWereDatedFarAheadOrBehind() {
    long now = cluster.world.host(CLIENT).wallMillis();
    List<Event> odd = List.of(like(1 << 20, now + 86_000_000, 1), like(1 << 21, 1L << 40, 1));
    cluster.append(EAST, odd);
    send(EAST, 4000);
    double before = cluster.counter(cluster.leader(EAST), "cold_lookups");

    List<Event> fresh = List.of(like(1 << 22, now, 1), like(1 << 23, START + 1300, 1));
    assertEquals(List.of(SAVED, SAVED), outcomes(cluster.append(EAST, fresh)));
    assertEquals(before, cluster.counter(cluster.leader(EAST), "cold_lookups"));
    assertEquals(List.of(DUPLICATE, DUPLICATE), outcomes(cluster.append(EAST, odd)));
    assertEquals(before + 1, cluster.counter(cluster.leader(EAST), "cold_lookups"));
  }

  @Test
  void theRecentGenerationsStayFew() {
    for (int round = 0; round < 10; round++) {
      send(EAST, 1500);
      cluster.world.runFor(Duration.ofSeconds(1));
      for (int node : EAST_LOG) {
        List<String> names = cluster.world.disk(node).folder("log-0").folder("identities").list();
        assertTrue(
            names.stream().filter(name -> name.startsWith("recent-")).count() <= 3, "" + names);
      }
    }
    assertAllAreDuplicates(EAST);
  }

  @Test
  void anExportWhoseEventsShareIdentitiesRestoresInAnyOrder() {
    for (int reuse = 1; reuse <= 3; reuse++) {
      assertEquals(SAVED, outcome(EAST, like(1 << 20, START - reuse, 1)));
      send(EAST, 2000);
    }
    assertEquals(SAVED, outcome(EAST, post(1 << 20, START - 4, 7)));
    List<Event> export = cluster.counted(cluster.leader(EAST), Places.START, new Place(6004, 0));
    Collections.shuffle(export, new Random(1));

    TestCluster empty = new TestCluster(2);
    List<Outcome> first = outcomes(empty.append(EAST, export));
    List<Event> refused =
        IntStream.range(0, first.size())
            .filter(i -> first.get(i) == CONFLICT)
            .mapToObj(export::get)
            .toList();
    assertEquals(List.of(SAVED, SAVED, SAVED), restore(empty, refused));
    assertEquals(
        ids(export), ids(empty.counted(empty.leader(EAST), Places.START, new Place(6004, 0))));
    assertEquals(List.of(DUPLICATE, DUPLICATE, DUPLICATE), restore(empty, refused));
    assertEquals(
        List.of(SAVED, SAVED),
        restore(empty, List.of(post(1 << 20, START, 8), post(1 << 20, START + 1, 9))),
        "a cluster can come to hold three posts of one identity");
  }

  private static List<Outcome> restore(TestCluster into, List<Event> events) {
    return outcomes(into.world.call(CLIENT, into.leader(EAST), LogApi.RESTORE, request(events)));
  }

  @Test
  void anEventThatBothSidesSavedCountsOnceAfterALongPartition() {
    cluster.world.partition(EAST_LOG, WEST_LOG);
    send(EAST, 4000);
    cluster.append(WEST, sent.subList(0, 200));
    cluster.world.heal();
    for (Dc dc : Dc.values()) {
      cluster.awaitReported(dc, 4000, 200);
      assertEquals(
          ids(sent), ids(cluster.counted(cluster.leader(dc), Places.START, new Place(4000, 200))));
    }
  }

  @Test
  void oldTwinsStillCountOnce() {
    send(EAST, 100);
    cluster.awaitReported(WEST, 100, 0);
    assertAllAreDuplicates(WEST);
    send(EAST, 4000);
    cluster.awaitReported(WEST, 4100, 100);
    int node = cluster.leader(WEST);
    assertFalse(files(cluster.world.disk(node), "1-past.times").isEmpty());

    assertEquals(100, cluster.counted(node, Places.START, new Place(0, 100)).size());
    assertEquals(4000, cluster.counted(node, new Place(0, 100), new Place(4100, 100)).size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void powerCutsAndDamageLoseNoIdentity(int seed) {
    cluster = cluster(seed);
    var random = cluster.world.random().split();
    for (int round = 0; round < 12; round++) {
      int victim = EAST_LOG[random.nextInt(3)];
      SimDisk disk = cluster.world.disk(victim);
      disk.cutPowerAfter(random.nextInt(400));
      send(EAST, 800);
      disk.cutPowerAfter(Long.MAX_VALUE);
      cluster.world.powerLoss(victim);
      List<String> files = files(disk, "identities/old");
      if (!files.isEmpty() && random.nextInt(3) == 0) {
        String file = files.get(random.nextInt(files.size()));
        disk.damage(file, random.nextLong(disk.size(file) + 1), 4);
      }
      cluster.boot(victim);
      cluster.awaitReady();
      assertAllAreDuplicates(EAST);
    }
    for (int node : EAST_LOG) {
      cluster.world.kill(node);
      assertAllAreDuplicates(EAST);
      assertEquals(CONFLICT, outcome(EAST, post(20, START + 99_999, 7)));
      cluster.boot(node);
      cluster.awaitReady();
    }
    assertTrue(
        Arrays.stream(EAST_LOG)
            .allMatch(node -> files(cluster.world.disk(node), "past.times").size() > 5));
  }
}
