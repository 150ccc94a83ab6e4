package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task whose idle thread gets no core is given up, and the move makes up for it. */
class StarvedThreadsTest {
  private static final Shape SHAPE = Shape.plain(64 << 10);
  private static final int POSTS = 400;

  /** A node's steps begin with the sort of its posts, and go on through its builds. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144, 233})
  void aMoveEndsWhicheverStepStarves(int step) {
    SimWorld world = new SimWorld(step);
    Cluster cluster = new Cluster(world, SHAPE, SHAPE.config(), new Diary(world));
    App app = new App(cluster);
    Operator operator = new Operator(cluster);
    app.save(EAST, App.each(0, POSTS, id -> app.review(AUTHOR, id, "x".repeat(800))));
    for (int node : cluster.nodes(EAST, Role.ROW)) {
      world.starveIdleThread(node, step);
    }

    operator.command(EAST, "start");
    operator.awaitAll(EAST, "moved");

    assertThat(app.feed(EAST, OF_AUTHOR + "/posts")).hasSize(POSTS);
  }
}
