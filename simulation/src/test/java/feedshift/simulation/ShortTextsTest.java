package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.consensus.replica.RaftApi;
import feedshift.core.api.ErasureApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.log.partition.MirrorApi;
import feedshift.runtime.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A text of a few bytes beside long ids needs padding, which release 0.9.0 would misread. */
class ShortTextsTest {
  private static final long LONG = Long.MAX_VALUE;
  private static final String POST =
      "{'actor':%1$d,'id':%1$d,'restaurant':%1$d,'time':1700000000000,'type':'checkin','text':'PIN3'}";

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
  void aLogMachineWithAnEarlierReleaseEntersOnlyIfItCanReadTheLog() {
    ErasureRun run = ErasureRun.start(ShortTextsTest::ofFormatTwo);
    Purges.purge(run.cluster(), run.app(), EAST);
    assertThat(surveyAsAnEarlierRelease(run, true).status().term()).isPositive();
    assertThatThrownBy(() -> surveyAsAnEarlierRelease(run, false))
        .hasMessageContaining("before 0.9.1");
  }

  @Test
  void aLogNodeOfAnEarlierReleaseCannotBeginARefill() {
    ErasureRun run = ErasureRun.start(ShortTextsTest::ofFormatTwo);
    run.abandonTheWest();
    int old = run.cluster().nodes(WEST, Role.LOG)[0];
    bootEarlierRelease(run, old, /* readsShortTexts= */ false);
    for (int node : run.cluster().nodes(EAST, Role.LOG)) {
      assertThatThrownBy(() -> run.world().call(old, node, MirrorApi.SEAL, new MirrorApi.Seal(0)))
          .hasMessageContaining("upgrade the west first");
    }
  }

  private static void bootEarlierRelease(ErasureRun run, int node, boolean readsShortTexts) {
    var report = new ErasureApi.LogReport(List.of(), new int[0], readsShortTexts);
    run.world()
        .boot(
            node,
            host ->
                host.serve(ErasureApi.LOG, (_, _) -> CompletableFuture.completedFuture(report)));
  }

  private static RaftApi.Surveyed surveyAsAnEarlierRelease(
      ErasureRun run, boolean readsShortTexts) {
    int[] logs = run.cluster().nodes(EAST, Role.LOG);
    run.world().kill(logs[0]);
    bootEarlierRelease(run, logs[0], readsShortTexts);
    var survey =
        Method.of(RaftApi.SURVEY.id(), "raft.survey", EarlierSurvey.class, RaftApi.Surveyed.class);
    return run.world()
        .call(
            logs[0],
            logs[1],
            survey,
            new EarlierSurvey(run.cluster().layout.partitionOf(LONG), 0, 0));
  }

  /** As releases up to 0.9.2 send it. */
  public record EarlierSurvey(int group, long committed, long start) {}

  private static String json(String event) {
    return event.formatted(LONG).replace('\'', '"');
  }

  private static void postBeforeAllNodesHaveMet(ErasureRun run) {
    int late = run.cluster().nodes(WEST, Role.ROW)[0];
    run.cluster().kill(late);
    run.forgetThatAllNodesHaveMet();
    String delete =
        "{'actor':%1$d,'id':1,'time':1700000000001,'type':'delete','post':{'author':%1$d,'id':%1$d}}";
    for (String event : List.of(POST, delete)) {
      run.app().save(EAST, json(event));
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
