package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Row copies that return yield to other work only while their siblings can carry the reads. */
class PowerCutTest {
  private static final Shape SHAPE = Shape.plain(8 << 20);
  private static final int POSTS = 40;
  private static final Duration STARVED = Duration.ofMinutes(1);

  private final SimWorld world = new SimWorld(66);
  private final Cluster cluster = new Cluster(world, SHAPE, SHAPE.config(), new Diary(world));
  private final App app = new App(cluster);

  @BeforeEach
  void leaveUnsavedPostsOnTheRowStore() {
    Operator operator = new Operator(cluster);
    app.save(EAST, App.each(0, 1, id -> app.review(AUTHOR, id, "first")));
    operator.reach("start", "moved");
    operator.reach("finish", "finished");
    for (int id = 1; id < POSTS; id++) {
      app.save(EAST, app.review(AUTHOR, id, "later"), app.follow(AUTHOR + id, id, AUTHOR));
      world.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void readsReturnThoughNoBackgroundThreadGetsACore() {
    int[] side = cluster.nodes(EAST);
    Arrays.stream(side).forEach(world::powerLoss);
    world.setThreadDelays(SHAPE.workerDelay(), STARVED);

    cluster.start(side);
    world.runFor(Duration.ofSeconds(8));

    assertThat(app.once(EAST, App.read(OF_AUTHOR + "/feed")).status()).isEqualTo(200);
    assertThat(app.feed(EAST, OF_AUTHOR + "/posts")).hasSize(POSTS);
  }

  @Test
  void oneRowNodeThatReturnsKeepsToBackgroundThreads() {
    int node = cluster.nodes(EAST, Role.ROW)[0];
    world.powerLoss(node);
    world.setThreadDelays(SHAPE.workerDelay(), STARVED);

    cluster.start(node);
    world.runFor(Duration.ofSeconds(8));

    assertThat(new Operator(cluster).shard(EAST, 0).get("live").toString())
        .doesNotContain(cluster.name(node));
    assertThat(app.feed(EAST, OF_AUTHOR + "/posts")).hasSize(POSTS);
  }
}
