package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A side that is refilled from its own logs keeps no position of an earlier session. */
class SessionOfLoneRefillTest {
  private static final String POSTS = Scenario.OF_AUTHOR + "/posts?limit=1";

  @Test
  void aRefreshHearsOfThatWhileTheOtherSideIsAway() {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    App app = new App(cluster);
    SideCommands commands = new SideCommands(cluster);
    String refresh =
        POSTS + "&newer_than=" + app.get(WEST, POSTS).json().required("top").asString();
    app.save(EAST, app.photo(AUTHOR, 1));
    app.save(WEST, app.photo(AUTHOR, 2));
    world.runFor(Duration.ofSeconds(2));
    String next = refresh + "&cursor=" + app.get(WEST, refresh).json().required("next").asString();

    cluster.kill(cluster.nodes(EAST));
    commands.abandon(EAST);
    int[] control = cluster.nodes(WEST, Role.CONTROL);
    cluster.kill(control);
    for (int node : control) {
      Folders.remove(cluster, node, "control");
    }
    cluster.start(control);
    commands.awaitRefill(WEST, commands.refillAlone(WEST, () -> {}));
    cluster.start(cluster.nodes(EAST));
    commands.awaitRefill(EAST, commands.orderRefill(EAST));
    cluster.cutLink();
    world.runFor(Duration.ofSeconds(4));

    Http.Reply page = app.once(WEST, App.read(next));
    assertThat(page.status()).as(page::text).isEqualTo(409);
  }
}
