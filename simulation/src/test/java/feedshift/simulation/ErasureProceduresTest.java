package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.api.ErasureApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Purges meet the operator's other procedures, and a purge that is done has left no text. */
class ErasureProceduresTest {
  private static final int POSTS = 40;
  private static final Shape FOUR_ROW_NODES =
      new Shape(
          2,
          4,
          3,
          4,
          1,
          false,
          2,
          64 << 20,
          25,
          Duration.ofMillis(60),
          Duration.ofMillis(1),
          Duration.ofMillis(40));

  /** A cluster without other traffic, in which each of some users has one marked post. */
  private record Run(SimWorld world, Cluster cluster, App app, Operator operator) {
    static Run start() {
      return start(config -> config);
    }

    static Run start(UnaryOperator<ClusterConfig> edit) {
      SimWorld world = new SimWorld(1);
      Cluster cluster =
          new Cluster(world, FOUR_ROW_NODES, edit.apply(FOUR_ROW_NODES.config()), new Diary(world));
      return new Run(world, cluster, new App(cluster), new Operator(cluster));
    }

    void post(Dc dc) {
      app.save(dc, App.each(0, POSTS, n -> app.review(CROWD + n, 1, Purges.text((int) n))));
    }

    /** A purge with nothing to erase makes the row nodes write their files. */
    void postIntoRowFiles() {
      post(EAST);
      operator.reach("start", "moved");
      Purges.purge(cluster, app, EAST);
    }

    void delete(Dc dc) {
      app.save(dc, App.each(0, POSTS, n -> app.delete(CROWD + n, 2, 1)));
    }

    void purgeAndSearch(Dc dc) {
      Purges.purge(cluster, app, dc);
      assertNoText(dc);
    }

    void assertNoText(Dc dc) {
      assertThat(Purges.search(cluster, dc)).isEmpty();
      assertThat(admin(dc, "export").text()).contains("erased").doesNotContain("secret");
    }

    Http.Reply admin(Dc dc, String path) {
      return app.answer(dc, new Http.Call("GET", "/v1/admin/" + path, "admin", null, new byte[0]));
    }

    void seconds(int seconds) {
      world.runFor(Duration.ofSeconds(seconds));
    }
  }

  @Test
  void aDrainedRowNodeThatStillHasCopiesErasesToo() {
    Run run = Run.start();
    run.postIntoRowFiles();
    run.delete(EAST);
    String drained = run.cluster.name(run.cluster.nodes(EAST, Role.ROW)[3]);
    run.cluster.layout.update(run.cluster.layout.config().withDrained(List.of(drained)));

    run.purgeAndSearch(EAST);
  }

  @Test
  void listNodesMayBeStoppedOnceTheyHoldNothing() {
    Run run = Run.start();
    run.post(EAST);
    run.operator.reach("start", "moved");
    run.delete(EAST);
    Arrays.stream(Dc.values()).forEach(dc -> run.cluster.kill(run.cluster.nodes(dc, Role.LIST)));
    assertThat(run.app.answer(EAST, Purges.START).text()).contains("does not answer");

    run.operator.reach("finish", "finished");

    run.purgeAndSearch(EAST);
    run.purgeAndSearch(WEST);
  }

  @Test
  void anOrderThatOnlyTheRowNodesTookHoldsUpNoLaterOne() {
    Run run = Run.start();
    run.postIntoRowFiles();
    long[] neverSaved = {1000, 1000, 1000, 1000};
    var refused =
        new ErasureApi.Orders(
            run.cluster.askControl(EAST, DcApi.STATE).lineage(), 1, neverSaved, new long[4]);
    for (int node : run.cluster.nodes(EAST, Role.ROW)) {
      run.cluster.clients.send(node, ErasureApi.STORE, refused);
    }
    run.delete(EAST);
    run.app.answer(EAST, Purges.START);
    run.seconds(2);
    assertThat(run.admin(EAST, "purge").text()).doesNotContain("catch up");

    run.purgeAndSearch(EAST);
  }

  @Test
  void aFileThatARowNodeDoesNotKnowIsNamed() {
    Run run = Run.start();
    int node = run.cluster.nodes(EAST, Role.ROW)[0];
    run.world.disk(node).folder("rows").open("copy-of-a-file").close();
    run.post(EAST);
    run.delete(EAST);
    run.app.answer(EAST, Purges.START);
    run.seconds(35);

    assertThat(run.admin(EAST, "purge").text()).contains("rows/copy-of-a-file", "\"stuck\":true");
    run.world.disk(node).folder("rows").delete("copy-of-a-file");
    Purges.await(run.cluster, run.app, EAST);
  }
}
