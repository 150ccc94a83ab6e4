package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Nobody can set the clocks of a side that is gone, so they must not count for ever. */
class DeadClocksTest {
  private static final String POSTS = Scenario.OF_AUTHOR + "/posts?limit=200";

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
  private final App app = new App(cluster);

  @Test
  void slowClocksOfAnAbandonedSideMakeNoRefreshRepeat() {
    for (int node : cluster.nodes(WEST, Role.CONTROL)) {
      world.jumpClock(node, Duration.ofHours(-2));
    }
    world.runFor(Duration.ofSeconds(2));
    cluster.kill(cluster.nodes(WEST));
    new SideCommands(cluster).abandon(WEST);
    world.runFor(Duration.ofSeconds(2));

    String top = app.get(EAST, POSTS).json().required("top").asString();
    long anHourAgo = cluster.wallMillis() - Duration.ofHours(1).toMillis();
    app.save(EAST, App.each(1, 1500, id -> post(id, anHourAgo + id)));
    world.runFor(Duration.ofSeconds(3));
    JsonNode first = app.get(EAST, POSTS + "&newer_than=" + top).json();
    String next = first.required("top").asString();
    assertThat(first.required("entries")).hasSize(200);
    assertThat(app.get(EAST, POSTS + "&newer_than=" + next).json().required("entries").size())
        .isZero();
  }

  private static String post(long id, long time) {
    return "{\"actor\":%d,\"id\":%d,\"time\":%d,\"type\":\"checkin\",\"restaurant\":1}"
        .formatted(AUTHOR, id, time);
  }
}
