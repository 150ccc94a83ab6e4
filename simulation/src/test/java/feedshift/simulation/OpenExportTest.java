package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.core.config.Token;
import feedshift.gateway.http.Response;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What happens while an export's reader pauses after its first chunk. */
class OpenExportTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(4 << 20), new Diary(world));
  private final App app = new App(cluster);
  private final BareGateway gateway =
      new BareGateway(cluster, cluster.nodes(EAST, Role.GATEWAY)[0]);
  private final StringBuilder text = new StringBuilder();
  private Response.Stream body;
  private boolean reads;
  private boolean hasEnded;
  private boolean hasBrokenOff;

  @Test
  void itBreaksOffOnceItsTokenIsRemovedThoughNobodyReads() {
    saveReviews("secret");
    begin();
    int taken = text.length();

    List<String> admin = Token.fingerprints(List.of(Token.of("admin", Token.Scope.ADMIN, "admin")));
    cluster.layout.revoke(cluster.layout.revocations().withTokens(admin));
    world.runFor(Duration.ofMillis(500));
    assertThat(hasBrokenOff).isTrue();

    readOn();
    assertThat(text).hasSize(taken);
  }

  @Test
  void itBreaksOffIfTheLogHasOtherEventsByItsEnd() {
    Disks empty = Disks.of(cluster);
    saveReviews("first");
    begin();

    empty.putBack(allButTheGateway());
    world.runFor(Duration.ofSeconds(20));
    saveReviews("second");
    readOn();

    assertThat(text).contains("first", "second");
    assertThat(hasEnded).isFalse();
    assertThat(hasBrokenOff).isTrue();
  }

  @Test
  void itOutlastsARestartThatLosesNothing() {
    saveReviews("kept");
    begin();

    Disks.of(cluster).putBack(allButTheGateway());
    world.runFor(Duration.ofSeconds(20));
    readOn();

    assertThat(hasEnded).isTrue();
    assertThat(text.toString().lines().filter(line -> line.contains("kept"))).hasSize(60);
  }

  private int[] allButTheGateway() {
    return Arrays.stream(cluster.all()).filter(node -> node != gateway.number).toArray();
  }

  private void saveReviews(String words) {
    app.save(EAST, App.each(CROWD, 60, user -> app.review(user, 1, words)));
    world.runFor(Duration.ofSeconds(3));
  }

  private void begin() {
    gateway.get(
        "/v1/admin/export",
        Map.of("authorization", "Bearer admin"),
        response -> {
          body = response.stream();
          pull();
        });
    world.runFor(Duration.ofSeconds(1));
    assertThat(text).isNotEmpty();
  }

  private void readOn() {
    reads = true;
    gateway.loop.execute(this::pull);
    world.runFor(Duration.ofSeconds(5));
  }

  private void pull() {
    body.next(
        chunk -> {
          text.append(new String(chunk, UTF_8));
          hasEnded = chunk.length == 0;
          if (reads && !hasEnded) {
            gateway.loop.execute(this::pull);
          }
        },
        () -> hasBrokenOff = true);
  }
}
