package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.core.config.View.GRAPH;
import static feedshift.core.config.View.LIKES;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ShipApi;
import feedshift.core.api.ViewApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The optional views are built while the cluster serves, and never answer for part of its past. */
class ViewScenariosTest {
  private static final long HEAP = 1 << 20;
  private static final int FANS = 300;
  private static final String POST = OF_AUTHOR + "/posts/1";
  private static final String WITH_LIKES = POST + "?include=likes&viewer=" + READER;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 7})
  void everyPromiseHoldsUnderRandomFaults(int seed) {
    assertThat(Trial.random(Views.FIRST_SEED + seed).clients.exchanges())
        .anyMatch(read -> read.call().path().contains("/likers") && read.reply().status() == 200);
  }

  @Test
  void viewsAreBuiltUnderTrafficAndGoThroughAMoveAndARollback() {
    Scenario.play(
        1,
        HEAP,
        s -> {
          Views views = admire(s);
          s.clients.readViews();
          assertRefused(s, "likes, which is off");

          views.enable(EAST, LIKES);
          views.await(EAST, LIKES, Views::serves);
          assertThat(likers(s, EAST)).isEqualTo(FANS);
          assertThat(s.app.get(WEST, WITH_LIKES).status()).isEqualTo(501);
          assertThat(s.app.get(EAST, OF_AUTHOR + "/followers").text()).contains("501", "graph");

          s.operator.reach("start", "moved");
          views.buildAll();
          s.operator.reach("finish", "finished");
          s.operator.reach("rollback", "idle");
          s.inBothOnceFresh(dc -> {
            assertThat(likers(s, dc)).isEqualTo(FANS);
            assertThat(s.app.get(dc, "/v1/totals?users=" + AUTHOR).text())
                .contains("\"reviews\":1,", "\"followers\":" + FANS);
          });
        });
  }

  @Test
  void aViewerSeesTheirOwnTapsBeforeAnyCutHasThem() {
    Scenario.play(
        2,
        HEAP,
        s -> {
          admire(s).buildAll();
          int list = s.east(Role.LIST)[0];
          s.world.setLoss((from, _, method) -> from == list && method.endsWith("changes"));

          s.app.save(EAST, s.app.like(READER, 5, AUTHOR, 1), s.app.like(READER, 6, AUTHOR, 1));
          assertThat(s.app.get(EAST, WITH_LIKES).text())
              .contains("\"likes\":" + (FANS + 2), "\"likers\":" + (FANS + 1), "\"liked\":true");
          assertThat(s.app.get(EAST, POST + "?include=likes").text())
              .contains("\"likers\":" + FANS)
              .doesNotContain("liked");
          s.app.save(EAST, s.app.unlike(READER, 4, AUTHOR, 1));
          assertThat(s.app.get(EAST, POST + "/likers?limit=1&viewer=" + READER).text())
              .contains("\"user\":\"" + READER);
          s.app.save(EAST, s.app.unlike(READER, 7, AUTHOR, 1));
          assertThat(s.app.get(EAST, WITH_LIKES).text())
              .contains("\"likers\":" + FANS, "\"liked\":false");
          s.world.setLoss((_, _, _) -> false);
        });
  }

  @Test
  void aBuildThatStandsStillHoldsNothingElseUp() {
    Scenario.play(
        3,
        HEAP,
        s -> {
          Views views = admire(s);
          s.world.setLoss((_, _, method) -> method.equals("likes_changes"));

          views.enableAll();
          s.runMillis(8000);

          assertRefused(s, "likes, which is still being built");
          assertThat(Views.serves(views.status(EAST, GRAPH))).isTrue();
          s.world.setLoss((_, _, _) -> false);
          views.awaitAll();
          assertThat(likers(s, EAST)).isEqualTo(FANS);
        });
  }

  @Test
  void theBuildWaitsForADeadRowNodeAndOutlivesControl() {
    Scenario.play(
        4,
        HEAP,
        s -> {
          Views views = admire(s);
          s.operator.reach("start", "moved");
          int dead = s.east(Role.ROW)[1];
          s.clients.excusing(() -> {
            s.cluster.kill(dead);
            views.enable(EAST, LIKES);
            s.runMillis(5000);
            assertThat(views.status(EAST, LIKES).toString())
                .contains(s.cluster.name(dead), "\"blocked\":true");
            assertRefused(s, "being built");
            s.cluster.kill(s.east(Role.CONTROL));
            s.cluster.start(s.cluster.all());
          });

          views.await(EAST, LIKES, Views::serves);
          assertThat(likers(s, EAST)).isEqualTo(FANS);
        });
  }

  @Test
  void aLostViewComesFromASiblingsFiles() {
    Scenario.play(
        5,
        HEAP,
        s -> {
          admire(s).buildAll();
          s.clients.readViews();
          s.operator.reach("start", "moved");
          int node = s.east(Role.ROW)[0];
          Set<String> calls = new HashSet<>();
          s.world.setTap((_, _, method, _) -> calls.add(method));

          s.clients.excusing(() -> {
            s.cluster.kill(node);
            s.world.disk(node).delete(LIKES.folder());
            s.cluster.start(node);
          });
          s.operator.verify(EAST);

          assertThat(calls).contains(ViewApi.forView(LIKES, ShipApi.PIECE).name());
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"idle", "moved", "finished"})
  void viewsWithoutAKeyAreRebuiltWithOneAndNoReadFails(String state) {
    Scenario.play(
        13,
        HEAP,
        s -> {
          Views views = admire(s);
          views.tellControl(EAST, ClusterVersion.V0_9_3);
          views.buildAll();
          if (!state.equals("idle")) {
            s.operator.reach("start", "moved");
          }
          if (state.equals("finished")) {
            s.operator.reach("finish", "finished");
          }
          s.clients.readViews();
          int node = s.east(state.equals("idle") ? Role.LIST : Role.ROW)[0];
          Supplier<List<String>> editions = () -> s.world.disk(node).folder(GRAPH.folder()).list();
          assertThat(editions.get()).isNotEmpty().noneMatch(name -> name.startsWith("graph-"));

          views.tellControl(EAST, ClusterVersion.NEWEST);
          Set<String> details = new HashSet<>();
          for (int read = 0; read < 300; read++) {
            assertThat(s.app.once(EAST, App.read(WITH_LIKES)).text())
                .contains("\"likers\":" + FANS, "\"liked\":false");
            assertThat(s.app.once(EAST, App.read("/v1/totals?users=" + AUTHOR)).text())
                .contains("\"reviews\":1,", "\"followers\":" + FANS);
            details.add(views.status(EAST, GRAPH).required("detail").asString());
            s.runMillis(20);
          }
          assertThat(details).anyMatch(detail -> detail.contains("rebuilt with a secret key"));
          assertThat(Views.serves(views.status(EAST, GRAPH))).isTrue();

          s.clients.excusing(() -> {
            s.cluster.kill(node);
            s.cluster.start(node);
          });
          assertThat(editions.get()).singleElement().asString().startsWith("graph-");
        });
  }

  @Test
  void aRefilledDataCenterHasTheSurvivorsViews() {
    Scenario.play(
        6,
        HEAP,
        s -> {
          admire(s).buildAll();

          loseAndRefillTheEast(s);

          assertThat(likers(s, EAST)).isEqualTo(FANS);
        });
  }

  @Test
  void aRefillKeepsTheSidesOwnViewAndWaitsForNoneThatWasNotBuilt() {
    Scenario.play(
        9,
        HEAP,
        s -> {
          Views views = admire(s);
          views.enable(EAST, LIKES);
          views.await(EAST, LIKES, Views::serves);
          s.world.setLoss((_, _, method) -> method.equals("graph_changes"));
          views.enable(WEST, GRAPH);
          s.runMillis(3000);
          loseAndRefillTheEast(s);
          assertThat(likers(s, EAST)).isEqualTo(FANS);
          assertThat(views.status(EAST, GRAPH).toString()).contains("building");
          s.world.setLoss((_, _, _) -> false);
          views.await(EAST, GRAPH, Views::serves);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseHoldsABuildOnEitherStore(boolean isMoved) {
    Scenario.play(
        10,
        HEAP,
        s -> {
          Views views = admire(s);
          if (isMoved) {
            s.operator.reach("start", "moved");
          }
          s.operator.command(EAST, "pause");
          views.enable(EAST, LIKES);
          s.runMillis(5000);
          assertThat(views.status(EAST, LIKES).required("progress").asDouble()).isZero();
          s.operator.command(EAST, "resume");
          views.await(EAST, LIKES, Views::serves);
        });
  }

  @Test
  void aBuildGivesWayToTheReplayThatReadsWaitFor() {
    Scenario.play(
        12,
        HEAP,
        s -> {
          Views views = admire(s);
          int list = s.east(Role.LIST)[0];
          Set<String> calls = new HashSet<>();
          s.clients.excusing(() -> {
            s.cluster.kill(list);
            views.enable(EAST, LIKES);
            s.world.setLoss((from, _, method) -> from == list && method.equals("changes"));
            s.world.setTap((_, _, method, _) -> calls.add(method));
            s.cluster.start(list);
            s.runMillis(3000);
            assertThat(calls).doesNotContain("likes_changes");
            s.world.setLoss((_, _, _) -> false);
          });
          views.await(EAST, LIKES, Views::serves);
        });
  }

  @Test
  void anUnknownViewIsRefusedWithTheNamesOfAll() {
    Scenario.play(
        7,
        HEAP,
        s -> {
          assertThat(s.app.once(WEST, Views.enabling("hearts")).text())
              .contains("404", "likes, graph");
          assertRefused(s, "which is off");
        });
  }

  @Test
  void aViewThatDoesNotFitAListNodeGivesWayToItsFeeds() {
    SimWorld world = new SimWorld(8);
    Cluster cluster = withSmallListNodes(world);
    App app = new App(cluster);
    Views views = new Views(cluster);
    app.save(EAST, App.each(1, 700, id -> app.review(AUTHOR + id % 8, id, "x".repeat(4000))));
    app.save(
        EAST,
        App.each(0, 40_000, fan -> app.like(CROWD + fan % 200, fan, AUTHOR + fan % 8, fan / 200)));

    views.enable(EAST, LIKES);
    for (long id = 1000; id < 1100; id++) {
      assertThat(app.once(EAST, App.write(List.of(app.photo(AUTHOR, id)))).status()).isEqualTo(200);
      assertThat(app.once(EAST, App.read(OF_AUTHOR + "/posts?limit=3")).status()).isEqualTo(200);
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(views.status(EAST, LIKES).toString())
        .contains("building", "memory is short", "\"blocked\":true");
    Operator operator = new Operator(cluster);
    operator.reach("start", "moved");
    operator.reach("finish", "finished");
    views.await(EAST, LIKES, Views::serves);
  }

  @Test
  void aViewIsVerifiedWhileARollbackWaitsForMemory() {
    Cluster cluster = withSmallListNodes(new SimWorld(11));
    App app = new App(cluster);
    Views views = new Views(cluster);
    Operator operator = new Operator(cluster);
    operator.reach("start", "moved");
    operator.reach("finish", "finished");
    for (int first = 0; first < 2100; first += 700) {
      app.save(EAST, App.each(first, 700, id -> app.review(AUTHOR + id % 8, id, "x".repeat(4000))));
    }
    operator.command(EAST, "rollback");
    operator.await(EAST, shards -> shards.toString().contains("memory is short"));
    views.enable(EAST, GRAPH);
    views.await(EAST, GRAPH, Views::serves);
  }

  private static void loseAndRefillTheEast(Scenario s) {
    s.clients.losing(
        EAST,
        () -> {},
        () -> {
          Arrays.stream(s.cluster.nodes(EAST)).forEach(node -> s.world.disk(node).wipe());
          s.cluster.start(s.cluster.nodes(EAST));
          s.cluster.refill(EAST);
          s.clients.noteRefill(EAST);
        });
  }

  /** Each has room for 4.7 MiB. */
  private static Cluster withSmallListNodes(SimWorld world) {
    Shape shape = Shape.plain(8 << 20);
    ClusterConfig config = shape.config();
    var nodes =
        config.nodes().stream()
            .map(node -> node.roles().contains(Role.LIST) ? node.withHeapMb(8) : node)
            .toList();
    return new Cluster(world, shape, config.withNodes(nodes), new Diary(world));
  }

  /** Gives the author a post, and fans who like it and follow. */
  private static Views admire(Scenario s) {
    s.app.save(EAST, s.app.review(AUTHOR, 1, "good"));
    s.app.save(WEST, App.each(CROWD, FANS, fan -> s.app.like(fan, 1, AUTHOR, 1)));
    s.app.save(EAST, App.each(CROWD, FANS, fan -> s.app.follow(fan, 2, AUTHOR)));
    s.runMillis(3000);
    return new Views(s.cluster);
  }

  private static long likers(Scenario s, Dc dc) {
    return s.app.get(dc, WITH_LIKES).json().required("likers").asLong();
  }

  private static void assertRefused(Scenario s, String why) {
    Http.Reply reply = s.app.get(EAST, WITH_LIKES);
    assertThat(reply.status()).isEqualTo(501);
    assertThat(reply.text()).contains(why);
  }
}
