package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What the random reader of the stream leaves out: parts, waits, refusals and lost positions. */
class StreamScenariosTest {
  private final SimWorld world = new SimWorld(1);

  private final Cluster cluster = new Cluster(world, Shape.plain(4 << 20), new Diary(world));
  private final App app = new App(cluster);
  private String position = "start";

  @BeforeEach
  void awaitCluster() {
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
  }

  @Test
  void partsShareTheActorsAndKeepEachOnesOrder() {
    app.save(EAST, App.each(0, 600, id -> app.like(CROWD + id % 30, id, AUTHOR, 1)));
    app.save(WEST, app.review(AUTHOR, 1, "not a like"));
    settle();
    List<Long> actors = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      position = "start";
      var byActor =
          readToEnd(WEST, "&types=like&limit=17&part=" + part + "/3").stream()
              .collect(Collectors.groupingBy(event -> event.get("actor").asLong()));
      assertThat(byActor).isNotEmpty();
      byActor.values().forEach(events -> assertThat(ids(events)).hasSize(20).isSorted());
      actors.addAll(byActor.keySet());
    }
    assertThat(actors).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void aWaitEndsWithTheFirstEventThatMatches() {
    app.save(EAST, app.review(AUTHOR, 1, "before"));
    settle();
    position = "now";
    readPage(EAST, "");
    List<Http.Reply> replies = new ArrayList<>();
    cluster.send(
        app.gateway(EAST), call("after=" + position + "&types=review&wait=7"), replies::add);
    app.save(EAST, app.like(CROWD, 1, AUTHOR, 1));
    settle();
    assertThat(replies).isEmpty();

    app.save(EAST, app.review(AUTHOR, 2, "after"));
    world.runFor(Duration.ofSeconds(1));
    assertThat(ids(replies.getFirst().json().get("events").valueStream().toList()))
        .containsExactly(2L);
  }

  @Test
  void nowGivesItsPositionAtOnceWhateverTheWait() {
    app.save(EAST, app.like(CROWD, 1, AUTHOR, 1));
    settle();
    List<Http.Reply> replies = new ArrayList<>();
    cluster.send(app.gateway(EAST), call("after=now&wait=30"), replies::add);
    world.runFor(Duration.ofMillis(200));
    assertThat(replies).hasSize(1);

    position = replies.getFirst().json().get("position").asString();
    app.save(EAST, app.like(CROWD, 2, AUTHOR, 1));
    settle();
    assertThat(ids(readToEnd(WEST, ""))).containsExactly(2L);
  }

  @Test
  void anEventThatBothSidesAcceptedComesOnceInEachAndIsNotMissedAcrossThem() {
    List<String> twins = App.each(0, 20, id -> app.like(CROWD, id, AUTHOR, 1));
    cluster.cutLink();
    app.save(EAST, twins);
    app.save(WEST, twins.reversed());
    world.heal();
    world.runFor(Duration.ofSeconds(10));
    List<Long> all = LongStream.range(0, 20).boxed().toList();
    for (Dc dc : Dc.values()) {
      position = "start";
      assertThat(ids(readToEnd(dc, "&limit=3"))).containsExactlyInAnyOrderElementsOf(all);

      position = "start";
      List<JsonNode> events = new ArrayList<>();
      readPage(dc, "&limit=7").get("events").forEach(events::add);
      events.addAll(readToEnd(dc.other(), "&limit=3"));
      assertThat(ids(events)).containsAll(all);
    }
  }

  @Test
  void aPositionWaitsForACutLinkAndIsRefusedOnceItsEventsAreLost() {
    app.save(EAST, app.review(AUTHOR, 1, "kept"));
    settle();
    readToEnd(EAST, "");
    String kept = position;
    cluster.cutLink();
    app.save(EAST, app.review(AUTHOR, 2, "lost"));
    settle();
    assertThat(ids(readToEnd(EAST, ""))).containsExactly(2L);
    Http.Reply lacking = app.once(WEST, call("after=" + position));
    assertThat(lacking.status()).isEqualTo(503);
    assertThat(lacking.json().path("field").asString("")).isEqualTo("after");

    cluster.kill(cluster.nodes(EAST));
    for (int node : cluster.nodes(EAST)) {
      world.disk(node).wipe();
    }
    world.heal();
    cluster.start(cluster.nodes(EAST));
    cluster.refill(EAST);
    cluster.awaitReady(Duration.ofMinutes(1));
    app.save(EAST, app.review(AUTHOR, 3, "at the lost one's offset"));
    settle();
    String lost = position;
    for (Dc dc : Dc.values()) {
      assertThat(app.answer(dc, call("after=" + lost)).status()).isEqualTo(409);
      position = kept;
      assertThat(ids(readToEnd(dc, ""))).containsExactly(3L);
    }
  }

  @Test
  void aPositionThatHasLostNothingWaitsForALoneSurvivorsNewEra() {
    app.save(WEST, app.review(AUTHOR, 1, "mirrored"));
    app.save(EAST, app.review(AUTHOR, 2, "own"));
    settle();
    new ErasureRun(world, cluster, app, new Operator(cluster)).abandonTheWest();
    readToEnd(EAST, "");
    int gateway = app.gateway(EAST);
    world.setLoss((from, _, method) -> from == gateway && method.equals(DcApi.STATE.name()));
    cluster.kill(cluster.nodes(EAST, Role.CONTROL));
    cluster.start(cluster.nodes(EAST, Role.CONTROL));
    settle();
    cluster.vouch(EAST);
    settle();

    assertThat(cluster.call(gateway, call("after=" + position)).status()).isEqualTo(503);
    world.setLoss((_, _, _) -> false);
    settle();
    assertThat(cluster.call(gateway, call("after=" + position)).status()).isEqualTo(200);
  }

  @Test
  void aDeadLogNodeFailsNoCall() {
    app.save(EAST, App.each(0, 50, id -> app.like(CROWD + id, id, AUTHOR, 1)));
    cluster.kill(cluster.nodes(EAST, Role.LOG)[1]);
    settle();
    assertThat(app.once(EAST, call("after=start")).json().get("events")).hasSize(50);
  }

  @Test
  void theAppTokenMayNotReadIt() {
    assertThat(app.get(EAST, "/v1/stream?after=start").status()).isEqualTo(403);
  }

  @Test
  void aBadParameterIsNamed() {
    String session = app.get(EAST, "/v1/users/1/counters").headerMap().get("Feedshift-Session");
    for (String bad :
        List.of(
            "limit=0", "limit=10001", "wait=31", "types=lik", "part=2/2", "part=1", "part=0/0")) {
      assertRefused("after=now&" + bad, bad.split("=", -1)[0]);
    }
    for (String bad : List.of("after=", "after=x", "after=" + session)) {
      assertRefused(bad, "after");
    }
  }

  @Test
  void anyPartIsTakenOrRefused() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 300; i++) {
      String part =
          random
              .ints(random.nextInt(5), 0, 7)
              .mapToObj(at -> "0129//-".substring(at, at + 1))
              .collect(Collectors.joining());
      String[] numbers = part.split("/", -1);
      boolean isValid =
          part.matches("\\d+/\\d+") && Integer.parseInt(numbers[0]) < Integer.parseInt(numbers[1]);
      assertThat(app.answer(EAST, call("after=now&part=" + part)).status())
          .as(part)
          .isEqualTo(isValid ? 200 : 400);
    }
  }

  private void assertRefused(String query, String field) {
    Http.Reply reply = app.answer(EAST, call(query));
    assertThat(reply.status()).as(query).isEqualTo(400);
    assertThat(reply.json().get("field").asString()).isEqualTo(field);
  }

  private List<JsonNode> readToEnd(Dc dc, String query) {
    List<JsonNode> events = new ArrayList<>();
    JsonNode page;
    do {
      page = readPage(dc, query);
      page.get("events").forEach(events::add);
    } while (page.get("more").asBoolean());
    return events;
  }

  private JsonNode readPage(Dc dc, String query) {
    Http.Reply reply = app.answer(dc, call("after=" + position + query));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    position = reply.json().get("position").asString();
    return reply.json();
  }

  private static List<Long> ids(List<JsonNode> events) {
    return events.stream().map(event -> event.get("id").asLong()).toList();
  }

  private static Http.Call call(String query) {
    return new Http.Call("GET", "/v1/stream?" + query, "admin", null, new byte[0]);
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(3));
  }
}
