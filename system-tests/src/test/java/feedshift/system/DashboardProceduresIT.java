package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The live page through a second move and an abandonment, which need a cluster of their own. */
@Order(SharedCluster.LAST)
class DashboardProceduresIT extends InABrowser {
  private Cluster cluster;

  @AfterEach
  void stop() {
    cluster.close();
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void thePageSaysWhatIsSo(@TempDir Path dir) {
    cluster = new Cluster(Shell.LAUNCHER, dir).up();
    browser = openBrowser();
    browser.get(cluster.east().url() + "/dashboard");
    signIn(cluster.adminToken());
    aReshardDropsPicksAndOpenDialogs();
    theServingSourceRaisesAlarms();
    aRollbackWarnsOfTheSourceAndNotOfListNodes();
    drainedNodesMayBeStopped();
    anAbandonedSideIsNamedSo();
    aSideThatWaitsShowsItsOwnReason();
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .map(LogEntry::getMessage)
        .noneMatch(message -> message.contains("Uncaught"));
  }

  private void aReshardDropsPicksAndOpenDialogs() {
    cluster.ask("start", "{}");
    cluster.rollBack();
    cluster.moveToRowStore();
    cluster.ask("finish", "{}");
    awaitCount(".shard.finished", 2 * Cluster.SHARDS);
    click("#east .shard:last-child");
    click("[data-action=rollback]");
    cluster.command("reshard", "--shards", 3).succeeded();
    awaitCount(".shard.idle", 6);
    click("#confirm-yes");
    eventually(() -> assertThat(text("#outcome")).contains("had changed meanwhile"));
    click("#east .shard:first-child");
    assertThat(text("#selection")).isEqualTo("all shards, which go together");
    assertThat(text("#stores")).isEqualTo("source (row store 0) → new row store (1)");
    assertThat(text("#east .headline")).isEqualTo("not started; the source store serves");
    click("[data-action=rollback]");
    eventually(() -> assertThat(text("#outcome")).contains("are on the source store"));
  }

  private void theServingSourceRaisesAlarms() {
    List<String> nodes = List.of("east-row-1", "east-row-2");
    nodes.forEach(cluster::kill);
    awaitCount(".is-bad.about-one-copy.in-east", 1);
    awaitCount("#east .shard.at-risk", 3);
    nodes.forEach(cluster::start);
  }

  private void aRollbackWarnsOfTheSourceAndNotOfListNodes() {
    cluster.kill("east-list-1");
    cluster.command("migrate", "start", "--wait").succeeded();
    awaitCount(".shard.moved", 6);
    click("[data-action=rollback]");
    assertThat(text("#confirm")).contains("source store and frees their new row copies");
    click("#confirm-no");
    cluster.command("migrate", "finish", "--wait").succeeded();
    List.of("west-row-1", "west-row-2", "west-row-3").forEach(cluster::kill);
    awaitCount("#west .node.down", 3);
    awaitCount(".shard.finished", 6);
    click("[data-action=rollback]");
    assertThat(text("#confirm")).containsPattern("a source node is down.*\nwest: 0-2\n");
    click("#confirm-no");
  }

  private void drainedNodesMayBeStopped() {
    cluster.command("nodes", "drain", "west-row-1", "west-row-2", "west-row-3").succeeded();
    awaitCount("#west .node.idle", 3);
    assertThat(count(".about-down")).isZero();
    click("[data-action=rollback]");
    assertThat(text("#confirm"))
        .contains("Nothing is sent to west, since the source's nodes are drained")
        .doesNotContain("west: 0");
    click("#confirm-no");
  }

  private void anAbandonedSideIsNamedSo() {
    cluster.partition();
    eventually(() -> cluster.command("abandon", "--dc", "west").succeeded());
    eventually(() -> assertThat(text(".about-abandoned.in-west")).contains("refill --dc west"));
    assertThat(text("main")).doesNotContain("the link may be cut");
    assertThat(text("#west")).doesNotContainIgnoringCase("nodes:");
    click("[data-action=resume]");
    eventually(() -> assertThat(text("#outcome")).startsWith("east: ").doesNotContain("west"));
  }

  private void aSideThatWaitsShowsItsOwnReason() {
    List<String> nodes = List.of("east-log-1", "east-log-2", "east-log-3");
    nodes.forEach(cluster::kill);
    try (var starts = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> starts.execute(() -> cluster.command("local", "start", node)));
      eventually(() ->
          assertThat(text("#east .alert"))
              .contains("vouch --dc east")
              .doesNotContain("the link may be cut", "Start the nodes"));
      cluster.command("vouch", "--dc", "east").succeeded();
    }
  }
}
