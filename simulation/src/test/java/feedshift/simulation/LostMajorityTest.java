package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The nodes that are left cannot know what a dead majority has acknowledged, so they answer no
 * reads. See journal/limits-of-verification.md.
 */
class LostMajorityTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsStopWhetherOrNotTheDeadReplicasHaveSavedALike(boolean haveSavedOne) {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(1 << 20), new Diary(world));
    App app = new App(cluster);
    app.save(EAST, List.of(app.photo(AUTHOR, 1)));
    world.runFor(Duration.ofSeconds(3));
    int[] logs = cluster.nodes(EAST, Role.LOG);
    int[] majority = Arrays.copyOf(logs, logs.length - 1);

    if (haveSavedOne) {
      app.save(EAST, List.of(app.like(READER, 1, AUTHOR, 1)));
    }
    cluster.kill(majority);
    world.runFor(Duration.ofSeconds(3));

    for (String path : List.of("/posts", "/posts/1", "/posts/1/counters")) {
      assertThat(app.once(EAST, App.read(OF_AUTHOR + path)).status()).isEqualTo(503);
      assertThat(app.once(WEST, App.read(OF_AUTHOR + path)).status()).isEqualTo(200);
    }
    cluster.start(majority);
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1/counters").json().required("likes").asInt())
        .isEqualTo(haveSavedOne ? 1 : 0);
  }
}
