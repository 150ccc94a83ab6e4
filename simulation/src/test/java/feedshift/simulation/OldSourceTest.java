package feedshift.simulation;

import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source of a refill runs on old disks for a while, and then gets its newest back. */
class OldSourceTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRefillTakesNothingFromTheOldDisks(boolean isAtItsStart) {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    App app = new App(cluster);
    app.save(Dc.WEST, app.photo(AUTHOR, 1));
    world.runFor(Duration.ofSeconds(1));
    Disks old = Disks.of(cluster);
    app.save(Dc.WEST, app.photo(AUTHOR, 2));
    world.runFor(Duration.ofSeconds(1));
    cluster.kill(cluster.nodes(Dc.WEST));
    new SideCommands(cluster).abandon(Dc.WEST);
    app.save(Dc.EAST, app.photo(AUTHOR, 3));

    cluster.start(cluster.nodes(Dc.WEST));
    cluster.refill(Dc.WEST);
    if (!isAtItsStart) {
      awaitTheCopyUnrecorded(cluster);
    }
    Disks newest = Disks.of(cluster);
    old.putBack(cluster.nodes(Dc.EAST));
    world.heal();
    world.runFor(Duration.ofSeconds(5));
    for (Dc dc : Dc.values()) {
      Http.Reply reply = app.once(dc, App.read(OF_AUTHOR + "/counters"));
      assertThat(reply.status()).as("%s: %s", dc, reply.text()).isEqualTo(503);
    }
    newest.putBack(cluster.nodes(Dc.EAST));
    cluster.vouch(Dc.EAST);

    cluster.awaitReady(Duration.ofSeconds(30));
    assertThat(app.counter(Dc.WEST, OF_AUTHOR, "photos")).isEqualTo(3);
  }

  /** The log is copied while the two controls hear nothing of each other. */
  private static void awaitTheCopyUnrecorded(Cluster cluster) {
    cluster.await(
        () -> cluster.askControl(Dc.WEST, DcApi.STATE).isLinked(),
        Duration.ofSeconds(10),
        () -> "the east does not accept the refill");
    cluster.world.partition(
        cluster.nodes(Dc.EAST, Role.CONTROL), cluster.nodes(Dc.WEST, Role.CONTROL));
    cluster.world.runFor(Duration.ofSeconds(2));
  }
}
