package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What readers see of a refill and a full disk that are none of their doing. */
@SuppressWarnings("JUnitMethodInvoked") // JUnit cannot run a test under another class loader
class BystandersTest {
  private static final String USER = "/v1/users/" + CROWD;

  static final class Refill implements Runnable {
    @Override
    public void run() {
      new BystandersTest().whatBothSidesSavedCountsOnceAfterARefill();
    }
  }

  @Test
  void whatBothSidesSavedCountsOnceAfterARefill() {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(16 << 20), new Diary(world));
    App app = new App(cluster);
    world.runFor(Duration.ofSeconds(3));
    cluster.cutLink();
    List<String> twice = App.each(0, 20, id -> app.like(CROWD, id, CROWD + 1, id));
    app.save(EAST, twice);
    app.save(WEST, twice);
    app.save(WEST, app.like(CROWD, 20, CROWD + 1, 20));
    world.runFor(Duration.ofSeconds(1));

    cluster.refill(WEST);
    world.heal();
    cluster.awaitReady(Duration.ofSeconds(30));
    world.runFor(Duration.ofSeconds(3));

    for (Dc dc : Dc.values()) {
      assertThat(app.counter(dc, USER, "likes")).as("likes in the " + dc).isEqualTo(21);
    }
  }

  @Test
  void whichFailsIfARepeatThatKeepsItsOffsetCounts() {
    assertThatThrownBy(() -> Plant.CARRIED_REPEAT_COUNTS.run(Refill.class))
        .hasMessageContaining("likes in the west");
  }

  @Test
  void aReadThatFailsOnFullRowDisksSaysSo() {
    SimWorld world = new SimWorld(1);
    Cluster cluster = new Cluster(world, Shape.plain(64 << 10), new Diary(world));
    App app = new App(cluster);
    var start = new Http.Call("POST", "/v1/admin/migration/start", "admin", null, new byte[0]);
    assertThat(app.answer(EAST, start).status()).isEqualTo(202);
    world.runFor(Duration.ofSeconds(15));
    for (int node : cluster.nodes(EAST, Role.ROW)) {
      world.disk(node).setCapacity(world.disk(node).usedBytes());
    }

    for (int id = 0; id < 60; id++) {
      app.once(EAST, App.write(List.of(app.review(CROWD, id, "x".repeat(4000)))));
      world.runFor(Duration.ofMillis(100));
    }

    Http.Reply reply = app.once(EAST, App.read(USER + "/posts"));
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.text()).contains("disk is short on east-row");
  }
}
