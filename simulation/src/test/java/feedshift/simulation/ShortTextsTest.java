package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.api.ErasureApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.log.partition.MirrorApi;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A text of a few bytes beside long ids needs padding, which release 0.9.0 would misread. */
class ShortTextsTest {
  private static final long LONG = Long.MAX_VALUE;

  @Test
  void aNewClusterErasesThoseFromBeforeAllItsNodesHadStarted() {
    ErasureRun run = ErasureRun.start();
    postBeforeAllNodesHaveMet(run);
    Purges.purge(run.cluster(), run.app(), EAST);
    assertThat(run.filesWith("PIN3")).noneMatch(file -> file.startsWith("east"));
  }

  @Test
  void noPurgeIsDoneWhileAnUpgradedClusterKeepsOne() {
    ErasureRun run = ErasureRun.start(ShortTextsTest::ofFormatTwo);
    postBeforeAllNodesHaveMet(run);
    run.post(EAST);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    run.seconds(15);
    assertThat(run.admin(EAST, "purge").text()).contains("running", "of user " + LONG);
    assertThat(run.waiting(LONG)).isOne();
    run.assertNoText(EAST);
    for (int n = 0; n < ErasureRun.POSTS; n++) {
      assertThat(run.waiting(Scenario.CROWD + n)).isZero();
    }
  }

  @Test
  void aLogNodeOfAnEarlierReleaseCannotBeginARefill() {
    ErasureRun run = ErasureRun.start(ShortTextsTest::ofFormatTwo);
    run.abandonTheWest();
    int old = run.cluster().nodes(WEST, Role.LOG)[0];
    var report = new ErasureApi.LogReport(List.of(), new int[0], /* readsShortTexts= */ false);
    run.world()
        .boot(
            old,
            host ->
                host.serve(ErasureApi.LOG, (_, _) -> CompletableFuture.completedFuture(report)));
    for (int node : run.cluster().nodes(EAST, Role.LOG)) {
      assertThatThrownBy(() -> run.world().call(old, node, MirrorApi.SEAL, new MirrorApi.Seal(0)))
          .hasMessageContaining("upgrade the west first");
    }
  }

  private static void postBeforeAllNodesHaveMet(ErasureRun run) {
    int late = run.cluster().nodes(WEST, Role.ROW)[0];
    run.cluster().kill(late);
    run.forgetThatAllNodesHaveMet();
    String post =
        "{'actor':%1$d,'id':%1$d,'restaurant':%1$d,'time':1700000000000,'type':'checkin','text':'PIN3'}";
    String delete =
        "{'actor':%1$d,'id':1,'time':1700000000001,'type':'delete','post':{'author':%1$d,'id':%1$d}}";
    for (String event : List.of(post, delete)) {
      run.app().save(EAST, event.formatted(LONG).replace('\'', '"'));
    }
    run.cluster().start(late);
  }

  private static ClusterConfig ofFormatTwo(ClusterConfig it) {
    return new ClusterConfig(
        2,
        "app",
        "admin",
        it.secret(),
        it.partitions(),
        it.shards(),
        it.rowCopies(),
        it.cutIntervalMs(),
        0,
        0,
        it.nodes());
  }
}
