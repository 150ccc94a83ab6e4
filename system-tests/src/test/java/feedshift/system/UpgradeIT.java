package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Takes clusters of earlier releases through the upgrades of docs/upgrading.md, step by step. */
@Order(SharedCluster.FIRST)
@Execution(ExecutionMode.CONCURRENT)
class UpgradeIT {
  private static final String VERSION = System.getProperty("feedshift.version");
  private static final String ARCHIVE = "feedshift-" + VERSION + ".tar.gz";
  private static final Pattern COMMANDS = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @TempDir Path dir;

  @ParameterizedTest(name = "{0}")
  @CsvSource({"0.9.3, 6846099f", "0.11.0, e0206a83", "0.12.0, 4d89764b"})
  void aRecentReleaseIsUpgradedNodeByNodeUnderTraffic(String release, String commit)
      throws IOException, GeneralSecurityException {
    try (Deployment cluster = new Deployment(dir, install(commit))) {
      assertAllRun(cluster, release);
      Town town = new Town();
      town.writeAndCheck(cluster.gateway());
      String oldSession = cluster.gateway().save(editedLongPosts()).session();
      cluster.command("views", "enable", "graph", "--wait").succeeded();
      cluster.command("migrate", "start", "--shards", "0", "--wait").succeeded();

      try (SteadyApp app = new SteadyApp(cluster.gateways())) {
        for (String step : steps("From 0.9.3 or later, one node at a time")) {
          int savedBefore = app.saved();
          take(cluster, step);
          town.writeAndCheck(cluster.gateway());
          town.check(cluster.gateway().withSession(oldSession));
          if (step.contains("--dc west")) {
            assertThat(app.saved()).isGreaterThan(savedBefore);
            eventually(() -> assertThat(status(cluster)).contains("all nodes of the east"));
          }
        }
      }

      assertIsUpgraded(cluster, town);
      assertTheOldReleaseIsShutOut(cluster, commit);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({"0.2.0, 521e8fc", "0.9.0, 18468e4a"})
  void anOlderReleaseIsUpgradedWithAllNodesStopped(String release, String commit)
      throws IOException, GeneralSecurityException {
    try (Deployment cluster = new Deployment(dir, install(commit))) {
      Town town = new Town();
      town.writeAndCheck(cluster.gateway());
      String oldSession = cluster.gateway().save(editedLongPosts()).session();
      cluster.command("migrate", "start", "--shards", "0", "--wait").succeeded();
      Shell.feedshift("nodes", "restart", "--config", dir.resolve("cluster.json"))
          .failed(1, "runs release " + release, "nothing was restarted");

      for (String step : steps("From any release, with all nodes stopped")) {
        if (step.contains("systemctl stop")) {
          cluster.stopAll();
        } else if (step.contains("systemctl start")) {
          cluster.supervise();
          cluster.awaitReady();
        } else {
          run(step).succeeded();
        }
      }

      town.check(cluster.gateway().withSession(oldSession));
      assertIsUpgraded(cluster, town);
    }
  }

  private static void assertIsUpgraded(Deployment cluster, Town town) throws IOException {
    assertAllRun(cluster, VERSION);
    Gateway admin = cluster.gateway().withToken(cluster.token("admin_token"));
    eventually(() ->
        assertThat(
                admin.read("/v1/admin/migration").ok().at("/cluster_version/recorded").asString())
            .isEqualTo(VERSION));
    town.writeAndCheck(cluster.gateway());
    // The row copies are those that the old release wrote, and the list copy is new.
    cluster.command("migrate", "verify", "--shards", "0", "--wait").succeeded();
    cluster.command("migrate", "start", "--wait").succeeded();
    town.check(cluster.gateway());
    cluster.command("migrate", "rollback", "--wait").succeeded();
    town.check(cluster.gateway());
  }

  /** An empty data folder has no label that would stop it. */
  private void assertTheOldReleaseIsShutOut(Deployment cluster, String commit) throws IOException {
    cluster.kill("west4");
    Files.move(cluster.dataDir("west4"), dir.resolve("lost"));
    Files.delete(dir.resolve("opt/feedshift"));
    Files.createSymbolicLink(dir.resolve("opt/feedshift"), build(commit));
    cluster.start("west4");
    eventually(() -> assertThat(cluster.logs()).contains("west4 runs an older release"));
  }

  private static String status(Deployment cluster) {
    return cluster.command("migrate", "status").succeeded().out();
  }

  @AfterEach
  void removeLinks() throws IOException {
    Files.deleteIfExists(dir.resolve("opt/feedshift"));
    Files.deleteIfExists(dir.resolve(ARCHIVE));
  }

  /** Installs a commit's release, with this one's archive at hand, and returns the launcher. */
  private Path install(String commit) throws IOException {
    Path installed = Files.createDirectory(dir.resolve("opt")).resolve("feedshift");
    Files.createSymbolicLink(installed, build(commit));
    Files.createSymbolicLink(dir.resolve(ARCHIVE), Shell.ROOT.resolve("cli/target/" + ARCHIVE));
    return installed.resolve("bin/feedshift");
  }

  /** Releases store these in different ways, and their digests must still be equal. */
  private static List<ObjectNode> editedLongPosts() {
    return Stream.generate(() -> Events.review(Events.newId(), "dosa ".repeat(400)))
        .limit(100)
        .flatMap(post ->
            Stream.of(
                post, Events.about(post, "edit", post.path("actor").asLong()).put("text", "idli")))
        .toList();
  }

  private static void assertAllRun(Deployment cluster, String release) throws IOException {
    assertThat(cluster.command("nodes", "list").succeeded().out().lines().skip(1))
        .allMatch(line -> line.contains(" " + release + " ") && line.contains(" ready"));
  }

  /** The numbered steps under a heading. */
  private static List<String> steps(String heading) throws IOException {
    String section =
        Files.readString(Shell.ROOT.resolve("docs/upgrading.md"))
            .split("\n## " + heading + "\n", -1)[1]
            .split("\n##", -1)[0];
    return Stream.of(section.split("\n\\d+\\. ", -1)).skip(1).toList();
  }

  /** Takes a step while the nodes that stop are started again. */
  private void take(Deployment cluster, String step) throws IOException {
    var ended = CompletableFuture.supplyAsync(() -> run(step));
    while (!ended.isDone()) {
      cluster.supervise();
      LockSupport.parkNanos(50_000_000);
    }
    Shell.Result result = ended.join();
    assertThat(result.exit()).as("%s%n%s", result, cluster.logs()).isZero();
  }

  /** Runs a step's commands. */
  private Shell.Result run(String step) {
    String commands =
        COMMANDS.matcher(step).results().map(block -> block.group(1)).collect(Collectors.joining());
    String script =
        "set -euo pipefail; PATH=/opt/feedshift/bin:$PATH\n%s"
            .formatted(commands)
            .replace("/opt", dir.resolve("opt").toString())
            .replace("nodes restart", "nodes restart --timeout 60");
    return Shell.run(new ProcessBuilder("bash", "-c", script).directory(dir.toFile()));
  }

  /** The unpacked release of a commit. It is built once, and kept. */
  private static Path build(String commit) {
    Shell.onPath("git");
    assumeTrue(
        Shell.run("git", "-C", Shell.ROOT, "cat-file", "-e", commit).exit() == 0,
        "this checkout lacks commit " + commit);
    return Path.of(
        Shell.run(Shell.ROOT.resolve("system-tests/build-release"), commit)
            .succeeded()
            .out()
            .strip());
  }
}
