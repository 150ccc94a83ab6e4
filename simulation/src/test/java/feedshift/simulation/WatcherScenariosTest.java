package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.gateway.http.Response;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Counters that are sent as server-sent events, from one gateway of a whole cluster. */
class WatcherScenariosTest {
  private static final String POST = AUTHOR + ":1";
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(4 << 20), new Diary(world));
  private final App app = new App(cluster);
  private BareGateway gateway;

  /** One client's open answer. */
  private final class Client {
    final List<JsonNode> events = new ArrayList<>();
    Response response;
    boolean reads = true;
    boolean hasEnded;
    int heartbeats;

    Client(String query) {
      var headers = Map.of("authorization", "Bearer app", "accept", "text/event-stream");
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
  void anEventHasTheOwnWritesFromBeforeTheLastOneThoughTheCutsTrail() {
    for (int log : cluster.nodes(EAST, Role.LOG)) {
      for (int control : cluster.nodes(EAST, Role.CONTROL)) {
        world.setDelay(log, control, Duration.ofMillis(600), Duration.ZERO);
      }
    }
    Client client = new Client("posts=" + POST + "&viewer=" + CROWD);
    List<Integer> eventsBeforeEachLike = new ArrayList<>();
    for (int id = 1; id <= 100; id++) {
      app.save(EAST, app.like(CROWD, id, AUTHOR, 1));
      eventsBeforeEachLike.add(client.events.size());
      world.runFor(Duration.ofMillis(100));
    }

    List<Long> shown = client.likes();
    assertThat(shown).hasSizeGreaterThan(3);
    for (int event = 1; event < shown.size(); event++) {
      int previous = event - 1;
      assertThat(shown.get(event))
          .isGreaterThanOrEqualTo(
              eventsBeforeEachLike.stream().filter(events -> events <= previous).count());
    }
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
