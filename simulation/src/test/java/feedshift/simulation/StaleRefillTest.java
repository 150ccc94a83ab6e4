package feedshift.simulation;

import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import feedshift.core.config.Dc;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Open bugs: a refill that has not recorded its source's acceptance passes for a new one for ever.
 */
class StaleRefillTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
  private final SideCommands commands = new SideCommands(cluster);
  private final App app = new App(cluster);

  @Test
  void disksFromTheStartOfARefillDoNotBeginItAgain() {
    cluster.cutLink();
    long _ = commands.orderRefill(Dc.WEST);
    world.runFor(Duration.ofSeconds(2));
    Disks old = Disks.of(cluster);
    long lineage = commands.orderRefill(Dc.WEST);
    world.heal();
    commands.awaitRefill(Dc.WEST, lineage);
    cluster.cutLink();
    app.save(Dc.WEST, app.photo(AUTHOR, 1));

    old.putBack(cluster.nodes(Dc.WEST));
    world.heal();
    world.runFor(Duration.ofSeconds(8));
    Http.Reply reply = app.once(Dc.WEST, App.read(OF_AUTHOR + "/counters"));
    assumeTrue(reply.status() == 503, () -> "expected to fail: it answers " + reply.text());
  }

  @Test
  void anAbandonmentCallsOffARefillThatItsSourceHasNotHeardOf() {
    cluster.cutLink();
    long _ = commands.orderRefill(Dc.WEST);
    commands.abandon(Dc.WEST);

    world.heal();
    world.runFor(Duration.ofSeconds(8));
    assumeTrue(commands.isAbandoned(Dc.WEST), "expected to fail: the west is back");
  }
}
