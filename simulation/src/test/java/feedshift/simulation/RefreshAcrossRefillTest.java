package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.config.Dc;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chains of refreshes while a data center is lost and filled again. */
class RefreshAcrossRefillTest {
  private static final String POSTS = Scenario.OF_AUTHOR + "/posts";

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
  private final App app = new App(cluster);

  @BeforeEach
  void start() {
    world.runFor(Duration.ofSeconds(12));
  }

  @ParameterizedTest
  @CsvSource({"60, 200", "320, 410"})
  void aStrandedPostIsShownOrTheChainReloads(int abandonedSeconds, int status) {
    cluster.cutLink();
    app.save(WEST, post(1, Duration.ofSeconds(100)));
    cluster.kill(cluster.nodes(WEST));
    world.runFor(Duration.ofSeconds(12));
    cluster.askControl(EAST, DcApi.ABANDON_PEER);
    world.runFor(Duration.ofSeconds(abandonedSeconds));
    app.save(EAST, post(2, Duration.ZERO));
    world.runFor(Duration.ofSeconds(3));
    String refresh = POSTS + "?newer_than=" + top(EAST);
    assertThat(app.get(EAST, refresh).json().required("entries")).isEmpty();

    world.heal();
    refillTheWest();
    Http.Reply reply = app.get(EAST, refresh);
    assertThat(reply.status()).isEqualTo(status);
    Http.Reply screen = status == 410 ? app.get(EAST, POSTS) : reply;
    assertThat(screen.json().findValuesAsString("id")).contains("1");
    assertThat(app.get(EAST, POSTS + "?newer_than=" + top(EAST)).status()).isEqualTo(200);
  }

  @Test
  void aReloadThatWasOwedBeforeTheAbandonWaitsForNoRefill() {
    cluster.kill(cluster.nodes(WEST));
    world.runFor(Duration.ofSeconds(12));
    app.save(EAST, App.each(1, 1000, id -> post(id, Duration.ZERO)));
    world.runFor(Duration.ofSeconds(3));
    String refresh = POSTS + "?newer_than=" + top(EAST);
    assertThat(app.get(EAST, refresh).status()).isEqualTo(200);
    cluster.askControl(EAST, DcApi.ABANDON_PEER);
    world.runFor(Duration.ofSeconds(5));
    assertThat(app.get(EAST, refresh).status()).isEqualTo(410);
  }

  @Test
  void aRefilledSidesTopKeepsToItsSize() {
    app.save(EAST, App.each(1, 990, id -> post(id, Duration.ofDays(id))));
    world.runFor(Duration.ofSeconds(3));
    cluster.kill(cluster.nodes(WEST));
    world.runFor(Duration.ofSeconds(12));
    cluster.askControl(EAST, DcApi.ABANDON_PEER);
    refillTheWest();
    assertThat(top(WEST)).hasSizeLessThan(10_000);
  }

  private void refillTheWest() {
    cluster.start(cluster.nodes(WEST));
    world.runFor(Duration.ofSeconds(15));
    cluster.refill(WEST);
    cluster.awaitReady(Duration.ofSeconds(90));
    world.runFor(Duration.ofSeconds(5));
  }

  private String top(Dc dc) {
    return app.get(dc, POSTS).json().required("top").asString();
  }

  private String post(long id, Duration age) {
    long time = world.host(cluster.nodes(EAST)[0]).wallMillis() - age.toMillis();
    return "{\"actor\":%d,\"id\":%d,\"time\":%d,\"type\":\"checkin\",\"restaurant\":7}"
        .formatted(AUTHOR, id, time);
  }
}
