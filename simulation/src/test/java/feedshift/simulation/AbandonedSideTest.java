package feedshift.simulation;

import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.api.DcState;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.Method;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A data center goes on without one that an operator has declared gone, and later takes it back.
 */
class AbandonedSideTest {
  private static final String POSTS = OF_AUTHOR + "/posts";
  private static final String BEHIND = "Feedshift-Behind";

  /** What becomes of the side that is abandoned. */
  enum Fate {
    DIES,
    DIES_AFTER_A_RESTART,
    GOES_ON,
    ABANDONS_TOO
  }

  @ParameterizedTest
  @CsvSource({
    "1, WEST, DIES",
    "2, EAST, DIES_AFTER_A_RESTART",
    "3, EAST, GOES_ON",
    "4, WEST, ABANDONS_TOO"
  })
  void nothingWaitsForItAndNothingOnItsDisksIsLost(long seed, Dc gone, Fate fate) {
    SimWorld world = new SimWorld(seed);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    App app = new App(cluster);
    Dc left = gone.other();
    world.runFor(Duration.ofSeconds(12));
    String mirrored = write(app, gone, 1);
    world.runFor(Duration.ofSeconds(1));
    assertThat(abandonPeerOf(cluster, left)).as("while it serves").isFalse();

    cluster.cutLink();
    if (fate == Fate.DIES_AFTER_A_RESTART) {
      restart(cluster, gone);
    }
    String stranded = write(app, gone, 2);
    if (fate == Fate.DIES || fate == Fate.DIES_AFTER_A_RESTART) {
      cluster.kill(cluster.nodes(gone));
    }
    world.runFor(Duration.ofSeconds(12));
    assertThat(app.once(left, read(stranded)).status()).isEqualTo(503);
    assertThat(abandonPeerOf(cluster, left)).isTrue();
    if (fate == Fate.ABANDONS_TOO) {
      assertThat(abandonPeerOf(cluster, gone)).isTrue();
    }

    String goesOn = "";
    for (int restarts = 0; restarts < 2; restarts++) {
      world.runFor(Duration.ofSeconds(2));
      assertThat(app.answer(left, read(mirrored)).status()).isEqualTo(200);
      Http.Reply told = app.once(left, read(stranded));
      assertThat(told.status()).as(told::text).isEqualTo(409);
      Http.Reply page = app.once(left, read(sessionOf(told)));
      assertThat(page.json().path("entries")).hasSize(1);
      assertThat(page.headerMap()).doesNotContainKey(BEHIND);
      Http.Call export = new Http.Call("GET", "/v1/admin/export", "admin", null, new byte[0]);
      assertThat(app.once(left, export).text()).contains("photo");
      goesOn = sessionOf(page);
      if (restarts == 0) {
        restart(cluster, left);
      }
    }
    write(app, left, 3);

    world.heal();
    cluster.start(cluster.nodes(gone));
    world.runFor(Duration.ofSeconds(15));
    List<Dc> stopped =
        Stream.of(Dc.values())
            .filter(dc -> app.once(dc, read(null)).text().contains("it was abandoned"))
            .toList();
    assertThat(stopped).hasSize(1);
    if (fate != Fate.ABANDONS_TOO) {
      assertThat(app.once(left, read(goesOn)).status()).isEqualTo(200);
    }

    cluster.refill(stopped.getFirst());
    cluster.awaitReady(Duration.ofSeconds(90));
    world.runFor(Duration.ofSeconds(3));
    for (Dc dc : Dc.values()) {
      assertThat(
              app.answer(dc, read(stopped.contains(gone) ? goesOn : null)).json().path("entries"))
          .hasSize(3);
    }
    cluster.cutLink();
    world.runFor(Duration.ofSeconds(5));
    assertThat(app.answer(left, read(null)).headerMap()).containsKey(BEHIND);
  }

  @Test
  void whatWasMirroredIsShownAndExportedOnceNoneIsHeldBack() {
    Cluster cluster = start(5);
    App app = new App(cluster);
    cluster.kill(cluster.nodes(Dc.WEST, Role.CONTROL));
    String session = write(app, Dc.WEST, 1);
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.kill(cluster.nodes(Dc.WEST));
    abandonTheWest(cluster);
    new SideCommands(cluster).showRest(Dc.WEST);

    assertThat(app.once(Dc.EAST, read(null)).json().path("entries")).hasSize(1);
    cluster.world.runFor(Duration.ofSeconds(1));
    assertThat(app.once(Dc.EAST, read(session)).status()).isEqualTo(200);
    Http.Call export = new Http.Call("GET", "/v1/admin/export", "admin", null, new byte[0]);
    assertThat(app.once(Dc.EAST, export).text()).contains("photo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itAcknowledgesNothingThoughItsControlHearsNothing(boolean isControlDead) {
    Cluster cluster = start(6);
    App app = new App(cluster);
    int[] control = cluster.nodes(Dc.WEST, Role.CONTROL);
    if (isControlDead) {
      cluster.kill(control);
    } else {
      cluster.world.partition(control, cluster.nodes(Dc.EAST));
    }
    write(app, Dc.WEST, 1);
    abandonTheWest(cluster);

    cluster.world.runFor(Duration.ofSeconds(2));
    Http.Reply reply = app.once(Dc.WEST, App.write(List.of(app.photo(AUTHOR, 2))));
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.text()).contains("it was abandoned");
    assertThat(app.once(Dc.WEST, read(null)).status()).isEqualTo(503);
  }

  /**
   * To the abandoned side this is a partition, in which it must take writes: journal/islands.md.
   */
  @Test
  void whatItAcknowledgesWhileNoneOfItsNodesHearsOfItIsKept() {
    Cluster cluster = start(6);
    App app = new App(cluster);
    cluster.cutLink();
    abandonTheWest(cluster);

    cluster.world.runFor(Duration.ofSeconds(2));
    Http.Reply reply = app.once(Dc.WEST, App.write(List.of(app.photo(AUTHOR, 1))));
    assertThat(reply.status()).as(reply::text).isEqualTo(200);
    assertThat(app.answer(Dc.WEST, read(sessionOf(reply))).headerMap()).containsKey(BEHIND);

    cluster.world.heal();
    cluster.world.runFor(Duration.ofSeconds(3));
    reply = app.once(Dc.WEST, App.write(List.of(app.photo(AUTHOR, 2))));
    assertThat(reply.text()).contains("it was abandoned");

    cluster.refill(Dc.WEST);
    cluster.awaitReady(Duration.ofSeconds(90));
    cluster.world.runFor(Duration.ofSeconds(3));
    for (Dc dc : Dc.values()) {
      assertThat(app.answer(dc, read(null)).json().path("entries")).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, gone back in time", "false, feedshift vouch"})
  void aSideThatHasStoppedConfirmsNoDisks(boolean isAbandoned, String reason) {
    Cluster cluster = start(7);
    App app = new App(cluster);
    Disks old = Disks.of(cluster);
    if (isAbandoned) {
      cluster.kill(cluster.nodes(Dc.WEST));
      abandonTheWest(cluster);
    }
    write(app, isAbandoned ? Dc.EAST : Dc.WEST, 1);
    for (Dc dc : List.of(Dc.WEST, Dc.EAST)) {
      cluster.world.runFor(Duration.ofSeconds(8));
      old.putBack(cluster.nodes(dc));
    }

    cluster.world.runFor(Duration.ofSeconds(8));
    assertThat(app.once(Dc.EAST, read(null)).text()).contains(reason);
    assertThat(app.once(Dc.WEST, read(null)).text()).contains("has stopped");
  }

  @Test
  void aCommandThatIsNotCarriedOutLeavesTheOtherSideSound() {
    Cluster cluster = start(9);
    App app = new App(cluster);
    cluster.kill(cluster.nodes(Dc.WEST, Role.CONTROL));
    cluster.world.runFor(Duration.ofSeconds(12));
    write(app, Dc.WEST, 1);
    cluster.world.runFor(Duration.ofSeconds(3));
    for (int node : cluster.nodes(Dc.EAST, Role.CONTROL)) {
      cluster.clients.send(node, DcApi.ABANDON_PEER, Method.NONE);
    }

    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.start(cluster.nodes(Dc.WEST));
    cluster.world.runFor(Duration.ofSeconds(8));
    assertThat(app.once(Dc.WEST, read(null)).json().path("entries")).hasSize(1);
  }

  @Test
  void itCallsOffARefillThatStandsStill() {
    Cluster cluster = start(8);
    cluster.refill(Dc.WEST);
    cluster.kill(cluster.nodes(Dc.WEST, Role.LOG));
    cluster.world.runFor(Duration.ofSeconds(3));
    abandonTheWest(cluster);

    cluster.kill(cluster.nodes(Dc.WEST));
    cluster.start(cluster.nodes(Dc.WEST));
    cluster.world.runFor(Duration.ofSeconds(8));
    assertThat(DcState.isAbandoned(cluster.askControl(Dc.EAST, DcApi.STATE).peerLineage()))
        .isTrue();
    cluster.refill(Dc.WEST);
    cluster.awaitReady(Duration.ofSeconds(90));
  }

  private static Cluster start(long seed) {
    SimWorld world = new SimWorld(seed);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    world.runFor(Duration.ofSeconds(2));
    return cluster;
  }

  private static void abandonTheWest(Cluster cluster) {
    cluster.world.runFor(Duration.ofSeconds(12));
    assertThat(abandonPeerOf(cluster, Dc.EAST)).isTrue();
  }

  private static boolean abandonPeerOf(Cluster cluster, Dc dc) {
    cluster.askControl(dc, DcApi.ABANDON_PEER);
    return DcState.isAbandoned(cluster.askControl(dc, DcApi.STATE).peerLineage());
  }

  private static void restart(Cluster cluster, Dc dc) {
    cluster.kill(cluster.nodes(dc));
    cluster.start(cluster.nodes(dc));
    cluster.vouch(dc);
    int gateway = cluster.nodes(dc, Role.GATEWAY)[0];
    cluster.await(
        () -> cluster.isReady(gateway), Duration.ofSeconds(30), () -> "no gateway is ready");
  }

  /** Returns the session. */
  private static String write(App app, Dc dc, int id) {
    return sessionOf(app.answer(dc, App.write(List.of(app.photo(AUTHOR, id)))));
  }

  private static Http.Call read(@Nullable String session) {
    return new Http.Call("GET", POSTS, "app", session, new byte[0]);
  }

  private static String sessionOf(Http.Reply reply) {
    return reply.headerMap().get("Feedshift-Session");
  }
}
