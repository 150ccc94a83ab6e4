package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A follower that hears from its leader steadily, but late, does not hold the other side back. */
class TrailingSourceTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(32 << 20), new Diary(world));
  private final App app = new App(cluster);

  @ParameterizedTest
  @CsvSource({"LOG, mirror_pull", "CONTROL, home_cuts"})
  void theOtherSideTurnsToAnotherReplica(Role role, String pull) {
    int follower = cluster.nodes(EAST, role)[2];
    keepWriting(0);
    world.setLoss((_, to, method) -> method.equals(pull) && to != follower && isInTheEast(to));
    world.runFor(Duration.ofSeconds(6));
    world.setLoss((_, _, _) -> false);
    world.runFor(Duration.ofSeconds(2));

    List<String> flaws = new ArrayList<>();
    var _ =
        app.watch(
            WEST,
            "/v1/users/1/counters",
            (reply, _) -> {
              if (reply.status() != 200 || reply.headerMap().containsKey("Feedshift-Behind")) {
                flaws.add(reply.text());
              }
            });
    for (int millis = 20; millis <= 4000; millis += 20) {
      for (int peer : cluster.nodes(EAST, role)) {
        if (peer != follower) {
          world.setDelay(peer, follower, Duration.ofMillis(millis), Duration.ZERO);
        }
      }
      world.runFor(Duration.ofMillis(100));
    }
    world.runFor(Duration.ofSeconds(8));

    assertThat(flaws).isEmpty();
  }

  private boolean isInTheEast(int node) {
    return cluster.layout.node(node).dc() == EAST;
  }

  private void keepWriting(long id) {
    cluster.send(
        app.gateway(EAST), App.write(App.each(1, 8, actor -> app.like(actor, id, 1, 1))), _ -> {});
    world.after(Duration.ofMillis(40), () -> keepWriting(id + 1));
  }
}
