package feedshift.simulation;

import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A data center starts on old disks, and hears only a control replica that lags as far. */
class LaggingWitnessTest {
  @Test
  void aFollowerConfirmsNoDisks() {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    App app = new App(cluster);
    world.runFor(Duration.ofSeconds(2));
    Disks old = Disks.of(cluster);
    int follower = cluster.nodes(Dc.EAST, Role.CONTROL)[2];
    int[] others = Arrays.stream(cluster.nodes(Dc.EAST)).filter(node -> node != follower).toArray();
    world.partition(new int[] {follower}, others);
    app.save(Dc.WEST, app.photo(AUTHOR, 1));
    world.runFor(Duration.ofSeconds(3));
    assertThat(app.counter(Dc.EAST, OF_AUTHOR, "photos")).isEqualTo(1);

    world.partition(others, cluster.nodes(Dc.WEST));
    old.putBack(cluster.nodes(Dc.WEST));
    world.runFor(Duration.ofSeconds(8));
    assertThat(app.once(Dc.WEST, App.read(OF_AUTHOR + "/counters")).text())
        .contains("feedshift vouch");

    world.heal();
    world.runFor(Duration.ofSeconds(3));
    assertThat(app.once(Dc.WEST, App.read(OF_AUTHOR + "/counters")).text()).contains("has stopped");
  }
}
