package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import feedshift.core.api.LogApi;
import feedshift.core.api.StreamApi;
import feedshift.core.config.Role;
import feedshift.gateway.http.Response;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Counters that are sent as server-sent events, from one gateway of a whole cluster. */
class WatcherScenariosTest {
  private static final String POST = AUTHOR + ":1";
  private static final Duration SECOND = Duration.ofSeconds(1);

  /** Like any read, an event may lack a write that was saved while it was being read. */
  private static final Duration LONGEST_READ = Duration.ofMillis(200);

  private static final Shape TWO_LIST_NODES =
      new Shape(
          2,
          4,
          3,
          3,
          2,
          false,
          2,
          4 << 20,
          25,
          Duration.ofMillis(60),
          Duration.ofMillis(1),
          Duration.ofMillis(40));

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, TWO_LIST_NODES, new Diary(world));
  private final App app = new App(cluster);
  private BareGateway gateway;

  /** One client's open answer. */
  private final class Client {
    final List<JsonNode> events = new ArrayList<>();
    final List<Long> arrivalNanos = new ArrayList<>();
    Response response;
    boolean reads = true;
    boolean hasEnded;
    int heartbeats;

    Client(String query) {
      this(query, "");
    }

    Client(String query, String lastId) {
      var headers =
          Map.of(
              "authorization",
              "Bearer app",
              "accept",
              "text/event-stream",
              "last-event-id",
              lastId);
      gateway.get(
          "/v1/counters?" + query,
          headers,
          answer -> {
            response = answer;
            pull();
          });
    }

    void pull() {
      if (reads && response.stream() != null) {
        response.stream().next(this::take, () -> cluster.fail("an open answer broke off"));
      }
    }

    private void take(byte[] chunk) {
      String text = new String(chunk, UTF_8);
      hasEnded = text.isEmpty();
      if (text.startsWith("id: ")) {
        arrivalNanos.add(world.nanoTime());
        events.add(JsonMapper.shared().readTree(text.split("\ndata: ", -1)[1]));
      } else if (!hasEnded) {
        heartbeats++;
      }
      if (!hasEnded) {
        gateway.loop.execute(this::pull);
      }
    }

    List<Long> likes() {
      return events.stream().map(event -> event.at("/posts/" + POST + "/likes").asLong()).toList();
    }
  }

  @BeforeEach
  void takeOverAGateway() {
    gateway = new BareGateway(cluster, cluster.nodes(EAST, Role.GATEWAY)[0]);
  }

  @Test
  void eachWatcherGetsItsOwnUsualAnswerOnlyWhenItChanges() {
    List<String> queries =
        IntStream.range(0, 300)
            .mapToObj(i -> "users=%d,%d&restaurants=%d".formatted(CROWD + i, CROWD + i + 1, i % 7))
            .toList();
    List<Client> clients = queries.stream().map(Client::new).toList();
    Client quiet = new Client("posts=" + POST);
    world.runFor(SECOND);
    app.save(WEST, App.each(0, 900, id -> app.checkin(CROWD + id * id % 301, id, id % 7)));
    world.runFor(Duration.ofMillis(1500));
    List<JsonNode> last = clients.stream().map(client -> client.events.getLast()).toList();

    for (int i = 0; i < queries.size(); i++) {
      assertThat(last.get(i)).isEqualTo(app.get(EAST, "/v1/counters?" + queries.get(i)).json());
      assertThat(clients.get(i).events).doesNotHaveDuplicates();
    }
    world.runFor(Duration.ofSeconds(16));
    assertThat(quiet.likes()).containsExactly(0L);
    assertThat(quiet.heartbeats).isPositive();
  }

  @Test
  void anOwnWriteShowsAtOnceAndDoesNotBlink() {
    for (long likes = 1; likes <= 5; likes++) {
      app.save(EAST, app.like(CROWD, likes, AUTHOR, 1));
      Client client = new Client("posts=" + POST + "&viewer=" + CROWD);
      world.runFor(SECOND);
      assertThat(client.likes()).containsExactly(likes);
    }
  }

  @Test
  void everyEventHasTheViewersSavedWritesThoughTheCutsTrail() {
    makeTheCutsTrail();
    Client client = new Client("posts=" + POST + "&viewer=" + CROWD);
    List<Long> savedNanos = new ArrayList<>();
    for (int id = 1; id <= 100; id++) {
      app.save(EAST, app.like(CROWD, id, AUTHOR, 1));
      savedNanos.add(world.nanoTime());
      world.runFor(Duration.ofMillis(id % 20 == 0 ? 2500 : 100));
    }

    List<Long> shown = client.likes();
    assertThat(shown).hasSizeGreaterThan(3).isSorted().endsWith(100L);
    for (int event = 0; event < shown.size(); event++) {
      long readAt = client.arrivalNanos.get(event) - LONGEST_READ.toNanos();
      assertThat(shown.get(event))
          .isGreaterThanOrEqualTo(savedNanos.stream().filter(at -> at < readAt).count());
    }
  }

  @Test
  void aViewerWhoWritesNothingDelaysNoEventThoughTheCutsTrail() {
    // The stores' reports are late, so cuts become visible as often as ever.
    for (int list : cluster.nodes(EAST, Role.LIST)) {
      for (int control : cluster.nodes(EAST, Role.CONTROL)) {
        world.setDelay(list, control, Duration.ofMillis(600), Duration.ZERO);
      }
    }
    Client plain = new Client("posts=" + POST);
    List<Client> viewers =
        LongStream.range(1, 50)
            .mapToObj(user -> new Client("posts=" + POST + "&viewer=" + (CROWD + user)))
            .toList();
    world.runFor(SECOND);
    AtomicInteger ownReads = new AtomicInteger();
    world.setLoss((from, _, method) -> {
      ownReads.addAndGet(from == gateway.number && method.equals(LogApi.OWN_WRITES.name()) ? 1 : 0);
      return false;
    });
    for (int id = 1; id <= 100; id++) {
      app.save(EAST, app.like(CROWD, id, AUTHOR, 1));
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(viewers)
        .allSatisfy(
            viewer -> assertThat(viewer.events.size()).isCloseTo(plain.events.size(), within(2)));
    assertThat(ownReads).hasValue(0);
  }

  @Test
  void aLogOfAnOlderReleaseStillGivesTheViewersWrites() {
    makeTheCutsTrail();
    Arrays.stream(cluster.nodes(EAST, Role.LOG))
        .forEach(log -> world.withdraw(log, StreamApi.WRITERS));
    Client client = new Client("posts=" + POST + "&viewer=" + CROWD);
    world.runFor(SECOND);
    app.save(EAST, app.like(CROWD, 1, AUTHOR, 1));
    world.runFor(Duration.ofMillis(500));
    assertThat(client.likes()).containsExactly(0L, 1L);
  }

  private void makeTheCutsTrail() {
    for (int log : cluster.nodes(EAST, Role.LOG)) {
      for (int control : cluster.nodes(EAST, Role.CONTROL)) {
        world.setDelay(log, control, Duration.ofMillis(600), Duration.ZERO);
      }
    }
  }

  @Test
  void aStandardClientsLastIdKeepsItsCountersFromFalling() {
    cluster.cutLink();
    app.save(WEST, app.like(CROWD, 1, AUTHOR, 1));
    world.runFor(Duration.ofSeconds(4));
    String id = app.get(WEST, "/v1/counters?posts=" + POST).headerMap().get("Feedshift-Session");
    Client early = new Client("posts=" + POST, id);
    world.runFor(Duration.ofSeconds(4));
    assertThat(early.response.status()).isEqualTo(503);

    world.heal();
    world.runFor(Duration.ofSeconds(10));
    Client later = new Client("posts=" + POST, id);
    world.runFor(SECOND);
    assertThat(later.likes()).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadShardEndsOnlyItsOwnWatchersAndFailsNoOtherRead(boolean hangs) {
    List<String> queries = App.each(CROWD, 1500, user -> "users=" + user);
    List<Client> clients = queries.stream().map(Client::new).toList();
    world.runFor(SECOND);
    int list = cluster.nodes(EAST, Role.LIST)[0];
    if (hangs) {
      world.pause(list);
    } else {
      cluster.kill(list);
    }
    // Its calls go to no store, so only the gateway's own limits could fail it.
    List<Integer> statuses = new ArrayList<>();
    for (int step = 0; step < 160; step++) {
      cluster.send(gateway.number, counters(""), reply -> statuses.add(reply.status()));
      world.runFor(Duration.ofMillis(50));
    }

    List<Boolean> readsFail =
        queries.stream()
            .map(query -> cluster.call(gateway.number, counters(query)).status() != 200)
            .limit(200)
            .toList();
    assertThat(readsFail).contains(true, false);
    assertThat(clients.stream().limit(200).map(client -> client.hasEnded))
        .containsExactlyElementsOf(readsFail);
    assertThat(clients.stream().filter(client -> client.hasEnded).count()).isBetween(650L, 850L);
    assertThat(statuses).containsOnly(200);
  }

  private static Http.Call counters(String query) {
    return new Http.Call("GET", "/v1/counters?" + query, "app", null, new byte[0]);
  }

  @Test
  void withLikesADoubleTapAddsOneLiker() {
    Client refused = new Client("posts=" + POST + "&include=likes");
    world.runFor(SECOND);
    assertThat(refused.response.status()).isEqualTo(501);
    new Views(cluster).buildAll();
    Client withLikes = new Client("posts=" + POST + "&include=likes");
    Client without = new Client("posts=" + POST);
    world.runFor(SECOND);

    app.save(EAST, List.of(app.like(CROWD, 1, AUTHOR, 1), app.like(CROWD, 2, AUTHOR, 1)));
    world.runFor(SECOND);

    assertThat(withLikes.events.getLast().at("/posts/" + POST).toString())
        .isEqualTo("{\"likes\":2,\"unlikes\":0,\"likers\":1}");
    assertThat(without.events.getLast().at("/posts/" + POST).has("likers")).isFalse();
  }

  @Test
  void aClientThatStopsReadingMissesOnlyTheValuesInBetween() {
    Client stalled = new Client("posts=" + POST);
    Client other = new Client("posts=" + POST);
    stalled.reads = false;
    for (int id = 1; id <= 3; id++) {
      world.runFor(SECOND);
      app.save(EAST, app.like(CROWD, id, AUTHOR, 1));
    }
    world.runFor(SECOND);
    assertThat(other.likes()).containsExactly(0L, 1L, 2L, 3L);

    stalled.reads = true;
    gateway.loop.execute(stalled::pull);
    world.runFor(SECOND);
    assertThat(stalled.likes()).containsExactly(0L, 3L);
  }

  @Test
  void itSaysWhenItIsBehindAndEndsWhenAReadWouldFail() {
    Client client = new Client("posts=" + POST);
    world.runFor(SECOND);
    cluster.cutLink();
    world.runFor(Duration.ofSeconds(6));
    assertThat(client.events.getLast().get("behind").asInt()).isGreaterThanOrEqualTo(3);

    world.heal();
    world.runFor(Duration.ofSeconds(10));
    assertThat(client.events.getLast().has("behind")).isFalse();
    assertThat(client.hasEnded).isFalse();

    cluster.kill(cluster.nodes(EAST, Role.CONTROL));
    world.runFor(Duration.ofSeconds(4));
    assertThat(client.hasEnded).isTrue();
  }

  @Test
  void pastItsLimitAGatewayRefusesWatchersUntilOneLeaves() {
    String many =
        IntStream.range(0, 500).mapToObj(Integer::toString).collect(Collectors.joining(","));
    List<Client> clients = Stream.generate(() -> new Client("users=" + many)).limit(40).toList();
    world.runFor(SECOND);
    assertThat(clients.stream().map(client -> client.response.status())).containsOnly(200, 503);

    clients.stream()
        .filter(client -> client.response.status() == 200)
        .findFirst()
        .ifPresent(open -> gateway.loop.execute(open.response.stream()::close));
    world.runFor(SECOND);
    Client next = new Client("users=" + many);
    world.runFor(SECOND);
    assertThat(next.events).hasSize(1);
  }
}
