package feedshift.simulation;

import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A side that was just refilled does not know when it last had all of the other's events. */
class RefilledSurvivorTest {
  private static final String POSTS = Scenario.OF_AUTHOR + "/posts";

  @Test
  void aChainOutlastsAShortAbandonmentAndShowsTheStrandedPost() {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
    App app = new App(cluster);
    SideCommands commands = new SideCommands(cluster);
    commands.awaitRefill(Dc.EAST, commands.orderRefill(Dc.EAST));
    cluster.cutLink();
    app.save(Dc.WEST, app.photo(AUTHOR, 1));
    app.save(Dc.EAST, app.photo(AUTHOR, 2));
    commands.abandon(Dc.WEST);
    world.runFor(Duration.ofSeconds(2));
    String top = app.get(Dc.EAST, POSTS).json().required("top").asString();

    world.heal();
    commands.awaitRefill(Dc.WEST, commands.orderRefill(Dc.WEST));
    world.runFor(Duration.ofSeconds(5));
    Http.Reply refresh = app.get(Dc.EAST, POSTS + "?newer_than=" + top);
    assertThat(refresh.status()).as(refresh::text).isEqualTo(200);
    assertThat(refresh.json().findValuesAsString("id")).containsExactly("1");
  }
}
