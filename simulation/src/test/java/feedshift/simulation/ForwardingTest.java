package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Control's followers pass calls on only for as long as the caller cannot reach the leader. */
class ForwardingTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(32 << 20), new Diary(world));

  @Test
  void aGatewaySoonGoesBackToALeaderThatItReaches() {
    world.cut(cluster.nodes(EAST, Role.GATEWAY)[0], cluster.nodes(EAST, Role.CONTROL)[0]);
    assertThat(forwardedIn(Duration.ofSeconds(6))).isPositive();

    world.heal();
    world.runFor(Duration.ofSeconds(5));

    assertThat(forwardedIn(Duration.ofSeconds(5))).isZero();
  }

  private int forwardedIn(Duration time) {
    int[] count = {0};
    world.setTap((_, _, method, _) -> count[0] += method.equals("forward") ? 1 : 0);
    world.runFor(time);
    return count[0];
  }
}
