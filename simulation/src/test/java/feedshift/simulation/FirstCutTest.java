package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.ledger.PeerApi;
import feedshift.core.config.Role;
import feedshift.simhost.KnownIssue;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a restart of control, the other side gets in one cut all that readers may have seen, and
 * the rest in steps.
 */
class FirstCutTest {
  private static final int EVENTS = 12_000;
  private static final int USERS = 8;

  private final SimWorld world = new SimWorld(3);
  private final Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
  private final App app = new App(cluster);
  private final int[] control = cluster.nodes(EAST, Role.CONTROL);
  private final int[] logs = cluster.nodes(EAST, Role.LOG);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatLostCutsHadShownGetsNoNewOrder(boolean isALogNodeAway) {
    world.runFor(Duration.ofSeconds(2));
    cluster.cutLink();
    Disks old = Disks.of(cluster);
    saveTheEvents();
    world.runFor(Duration.ofSeconds(2));

    old.putBack(control);
    if (isALogNodeAway) {
      world.pause(logs[0]);
    }
    world.heal();
    world.runFor(Duration.ofSeconds(15));
    if (isALogNodeAway) {
      world.resume(logs[0]);
    }

    assertThat(stepsForTheWest()).containsExactly((long) EVENTS);
  }

  /** An open bug. See "What is left" in journal/first-cut-of-an-era.md. */
  @Test
  @ExpectedToFail(withExceptions = KnownIssue.class)
  void oldDisksOfControlTakeBackNothingThatItsSideHadShown() {
    world.runFor(Duration.ofSeconds(2));
    Disks old = Disks.of(cluster);
    for (long id = 0; id < EVENTS; id += 200) {
      app.save(
          WEST, App.each(id, 200, each -> app.like(Scenario.CROWD, each, Scenario.AUTHOR, each)));
      world.runFor(Duration.ofMillis(50));
    }
    world.runFor(Duration.ofSeconds(3));
    String user = "/v1/users/" + Scenario.CROWD;
    assertThat(app.counter(EAST, user, "likes")).isEqualTo(EVENTS);

    cluster.cutLink();
    cluster.kill(cluster.nodes(EAST));
    old.restore(control);
    cluster.start(cluster.nodes(EAST));
    world.runFor(Duration.ofSeconds(5));
    world.heal();
    long least = EVENTS;
    for (int read = 0; read < 100; read++) {
      Http.Reply reply = app.once(EAST, App.read(user + "/counters"));
      least = reply.status() == 200 ? Math.min(least, reply.json().get("likes").asLong()) : least;
      world.runFor(Duration.ofMillis(50));
    }

    assertThat(app.counter(EAST, user, "likes")).isEqualTo(EVENTS);
    KnownIssue.unless(least == EVENTS, "a counter fell to " + least);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whatWasSavedWhileControlWasDownComesInSteps(int shownBefore) {
    app.save(EAST, App.each(0, shownBefore, id -> app.photo(Scenario.AUTHOR, id)));
    world.runFor(Duration.ofSeconds(2));
    cluster.kill(control);
    world.runFor(Duration.ofSeconds(3));
    saveTheEvents();
    // The log's leaders hand over meanwhile, for lack of control.
    world.runFor(Duration.ofSeconds(20));
    cluster.start(control);

    assertThat(stepsForTheWest()).allMatch(step -> step < EVENTS / 2);
  }

  /** The silent replica may have led, and may have offered those events to an earlier control. */
  @Test
  void butNotIfAReplicaCannotSayWhatItHadOffered() {
    world.runFor(Duration.ofSeconds(2));
    cluster.kill(control);
    world.runFor(Duration.ofSeconds(3));
    saveTheEvents();
    world.pause(logs[0]);
    cluster.start(control);
    world.runFor(Duration.ofSeconds(10));
    world.resume(logs[0]);

    assertThat(stepsForTheWest()).containsExactly((long) EVENTS);
  }

  @Test
  void aLeaderThatCannotCallTheLogAfterARestartStopsNoRead() {
    long id = 0;
    for (int cutOff : control) {
      cluster.kill(control);
      world.partition(new int[] {cutOff}, logs);
      cluster.start(control);
      world.runFor(Duration.ofSeconds(5));
      app.save(EAST, app.photo(Scenario.AUTHOR, id++));
      world.runFor(Duration.ofSeconds(10));
      Http.Reply reply = app.once(EAST, App.read(Scenario.OF_AUTHOR + "/posts"));
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      world.heal();
    }
  }

  @Test
  void answersOfControlThatComeLateStopNoRead() {
    world.runFor(Duration.ofSeconds(2));
    for (int from : control) {
      for (int to : logs) {
        world.setDelay(from, to, Duration.ofMillis(400), Duration.ZERO);
      }
    }
    for (int id = 0; id < 5; id++) {
      world.runFor(Duration.ofSeconds(3));
      app.save(EAST, app.photo(Scenario.AUTHOR, id));
      world.runFor(Duration.ofSeconds(4));
      Http.Reply reply = app.once(EAST, App.read(Scenario.OF_AUTHOR + "/posts"));
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      assertThat(reply.json().path("entries")).hasSize(id + 1);
    }
  }

  private void saveTheEvents() {
    for (int user = 0; user < USERS; user++) {
      long actor = Scenario.CROWD + user;
      app.save(EAST, App.each(0, EVENTS / USERS, id -> app.like(actor, id, Scenario.AUTHOR, id)));
    }
  }

  /** Waits until the west shows all events, and gives the size of each cut that it was offered. */
  private List<Long> stepsForTheWest() {
    cluster.awaitReady(Duration.ofSeconds(60));
    world.runFor(Duration.ofSeconds(15));
    for (int user = 0; user < USERS; user++) {
      assertThat(app.counter(WEST, "/v1/users/" + (Scenario.CROWD + user), "likes"))
          .isEqualTo(EVENTS / USERS);
    }
    List<PeerApi.HomeCut> cuts =
        cluster.askControl(EAST, PeerApi.HOME_CUTS, new PeerApi.HomeCutsQuery(0, 0, 0)).cuts();
    return IntStream.range(0, cuts.size())
        .mapToObj(i -> cuts.get(i).events() - (i == 0 ? 0 : cuts.get(i - 1).events()))
        .toList();
  }
}
