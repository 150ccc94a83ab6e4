package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import feedshift.client.Feedshift;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The steps of docs/deploying.md and the runbook, on a cluster with TLS. */
@Order(SharedCluster.LAST)
class DeploymentIT {
  private static final String METRIC = "(feedshift_[a-z_]+)";

  private static final String RELEASE = System.getProperty("feedshift.version");

  private final Town town = new Town();

  @Test
  void aDeployedClusterChangesItsSecretsAndMachinesWhileItRuns(@TempDir Path dir) throws Exception {
    SharedCluster.makeRoom();
    try (Deployment cluster = new Deployment(dir)) {
      town.writeAndCheck(cluster.gateway());
      refuseAnUntrustedGatewayAtOnce(cluster);
      cluster.command("migrate", "start", "--wait").succeeded();
      String oldToken = cluster.token("app_token");
      rotateSecrets(cluster);
      useNamedTokens(cluster, dir.resolve("backup.json"));
      leaveANodeThatCannotStartRunning(cluster);
      moveShardsToANewNode(cluster);
      replaceANodeWhileAnotherRestarts(cluster);
      cluster.command("migrate", "rollback", "--wait").succeeded();
      town.writeAndCheck(cluster.gateway());

      checkAlertsAndDocs(cluster.metrics());
      assertThat(cluster.metrics())
          .contains("feedshift_node_release{release=\"" + RELEASE + "\"} 1");
      assertThat(cluster.logs())
          .contains("release " + RELEASE)
          .doesNotContain(
              oldToken,
              cluster.token("admin_token"),
              cluster.file().path("secret").asString(),
              "PRIVATE KEY");
    }
  }

  /** If the client retried, this would take a day. */
  private static void refuseAnUntrustedGatewayAtOnce(Deployment cluster) {
    Feedshift client =
        Feedshift.builder(List.of(cluster.gateway().url()), cluster.token("app_token"))
            .retryFor(Duration.ofDays(1))
            .build();
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () ->
            assertThatThrownBy(() -> client.session().homeFeed(1).stream().count())
                .hasMessageContaining("no gateway's certificate is trusted"));
  }

  private static void leaveANodeThatCannotStartRunning(Deployment cluster) throws IOException {
    int heapMb = cluster.file().at("/nodes/0/heap_mb").asInt();
    cluster.editFile(file -> ((ObjectNode) file.at("/nodes/0")).put("heap_mb", 16 << 20));
    eventually(() ->
        assertThat(cluster.command("nodes", "list").succeeded().out())
            .containsPattern("east1 .* refuses the cluster file"));
    cluster.command("nodes", "restart", "east1", "--with-list").failed(1, "is left running");
    cluster.editFile(file -> ((ObjectNode) file.at("/nodes/0")).put("heap_mb", heapMb));
  }

  private void rotateSecrets(Deployment cluster) throws IOException {
    Gateway withOldToken = cluster.gateway();
    cluster.command("tls", "renew").succeeded();
    cluster.command("tokens", "rotate").succeeded();
    eventually(() -> cluster.gateway().get("/v1/users/1/feed").ok());
    town.writeAndCheck(withOldToken);
    ObjectNode older = (ObjectNode) cluster.file();
    cluster.command("tokens", "retire").succeeded();
    eventually(() -> withOldToken.get("/v1/users/1/feed").problem(401));

    ObjectNode newest = (ObjectNode) cluster.file();
    cluster.editFile(file -> file.removeAll().setAll(older));
    cluster.kill(cluster.firstGateway());
    cluster.start(cluster.firstGateway());
    cluster.awaitReady();
    withOldToken.get("/v1/users/1/feed").problem(401);
    cluster.editFile(file -> file.removeAll().setAll(newest));
  }

  private static void useNamedTokens(Deployment cluster, Path backup) {
    assertThat(cluster.file().toString())
        .doesNotContain(cluster.token("app_token"), cluster.token("admin_token"));
    cluster.command("tokens", "add", "backup", "--scope=read", "--client-file", backup).succeeded();
    Gateway ann =
        cluster
            .gateway()
            .withToken(
                cluster.command("tokens", "add", "ann", "--scope=admin").succeeded().out().strip());
    eventually(() -> ann.get("/v1/admin/token").ok());
    for (String dc : Cluster.DCS) {
      Gateway.settle(() -> ann.post("/v1/admin/migration/resume?dc=" + dc, "{}")).is(202);
      JsonNode page = ann.read("/v1/admin/audit?limit=1&dc=" + dc).ok();
      assertThat(page.at("/entries/0/token").asString()).isEqualTo("ann");
      assertThat(
              ann.read("/v1/admin/audit?dc=" + dc + "&before=" + page.path("next").asString())
                  .ok()
                  .path("entries")
                  .findValuesAsString("token"))
          .containsOnly("admin");
    }
    assertThat(Shell.feedshift("export", "--config", backup).succeeded().out()).contains("review");
    Shell.feedshift("migrate", "rollback", "--config", backup).failed(1, "can only read");
  }

  private void moveShardsToANewNode(Deployment cluster) throws IOException {
    cluster.command("nodes", "add", "east5", "east", 1, Deployment.MACHINE).succeeded();
    cluster.command("nodes", "drain", "east4").succeeded();
    cluster.command("nodes", "rebalance").failed(1, "east5");
    cluster.start("east5");
    cluster.awaitReady();
    cluster.command("nodes", "rebalance", "--wait").succeeded();
    assertThat(cluster.command("nodes", "list").succeeded().out())
        .containsPattern("east4 .* 0/0 +drained")
        .containsPattern("east5 .* " + RELEASE + " .*/16");
    town.writeAndCheck(cluster.gateway());
  }

  private void replaceANodeWhileAnotherRestarts(Deployment cluster) throws IOException {
    cluster
        .command("nodes", "replace", "east3", "--host", Deployment.HOST)
        .failed(1, "still answers");
    cluster.kill("east3");
    cluster.kill("east4");
    cluster.start("east4");
    Shell.run("rm", "-rf", cluster.dataDir("east3")).succeeded();
    cluster.command("nodes", "replace", "east3", "--host", Deployment.HOST).succeeded();
    cluster.start("east3");
    cluster.awaitReady();
    town.writeAndCheck(cluster.gateway());
  }

  private static void checkAlertsAndDocs(String scraped) throws IOException {
    String alerts = Files.readString(Shell.PACKAGED.resolve("deploy/alerts.yml"));
    String grafana = Files.readString(Shell.PACKAGED.resolve("deploy/grafana.json"));
    assertThat(find("(?m)^" + METRIC, scraped)).containsAll(find(METRIC, alerts + grafana));
    assertThat(scraped).contains(find("((?:kind|condition)=\"\\w+\")", alerts));
    assertThat(find(METRIC, Files.readString(Shell.PACKAGED.resolve("docs/metrics.md"))))
        .containsAll(find("# TYPE " + METRIC, scraped));
    List<String> sections =
        find("(?m)^#+ (.*)", Files.readString(Shell.PACKAGED.resolve("docs/runbook.md"))).stream()
            .map(title -> title.toLowerCase(Locale.ROOT).replace(' ', '-'))
            .toList();
    assertThat(sections).containsAll(find("runbook\\.md#(\\S+)", alerts));
    assertThat(Shell.PACKAGED.resolve("deploy/feedshift@.service")).exists();
  }

  private static Set<String> find(String pattern, String text) {
    Set<String> found =
        Pattern.compile(pattern)
            .matcher(text)
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.toCollection(TreeSet::new));
    assertThat(found).as(pattern).isNotEmpty();
    return found;
  }
}
