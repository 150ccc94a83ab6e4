package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Takes clusters of earlier releases through the changelog's upgrades, step by step. */
@Order(SharedCluster.FIRST)
@Execution(ExecutionMode.CONCURRENT)
class UpgradeIT {
  /** Release 0.2.0, which needs every step. Release 0.3.0 is 2b930da. */
  private static final String FROM = System.getProperty("upgrade.from", "521e8fc");

  private static final String VERSION = System.getProperty("feedshift.version");
  private static final String ARCHIVE = "feedshift-" + VERSION + ".tar.gz";
  private static final Pattern COMMANDS = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  @TempDir Path dir;

  /** The signatures of the requests that the archive gets. */
  private final Queue<String> signatures = new ConcurrentLinkedQueue<>();

  @Test
  void theStepsLeaveEveryNodeOnThisReleaseAndNoKeyInAClientFile()
      throws IOException, GeneralSecurityException {
    Path launcher = install(FROM);
    HttpServer bucket = startBucket();
    try (Deployment cluster = new Deployment(dir, launcher)) {
      setKeys(cluster, bucket, "old");
      cluster
          .command(
              "tokens",
              "add",
              "backup",
              "--scope",
              "read",
              "--client-file",
              dir.resolve("backup.json"))
          .succeeded();
      Town town = new Town();
      town.writeAndCheck(cluster.gateway());
      cluster.command("migrate", "start", "--shards", "0", "--wait").succeeded();

      Shell.feedshift("nodes", "restart", "--timeout", 60, "--config", dir.resolve("cluster.json"))
          .failed(1, "list nodes must run release " + VERSION, "Nothing was restarted");
      for (String step : steps("0.2.0 or 0.3.0")) {
        if (step.contains("Make new keys")) {
          setKeys(cluster, bucket, "new");
        } else if (step.contains("Revoke the old")) {
          signatures.clear();
        }
        take(cluster, step);
      }

      assertAllRun(cluster, VERSION);
      assertThat(dir.resolve("backup.json")).content().doesNotContain("-secret", "-key");
      eventually(() -> assertThat(signatures).isNotEmpty());
      assertThat(signatures).allMatch(signature -> signature.contains("new-key"));
      town.writeAndCheck(cluster.gateway());
      cluster.command("migrate", "start", "--wait").succeeded();
      town.check(cluster.gateway());
    } finally {
      bucket.stop(0);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "0.4.0, 199fe28",
    "0.5.0, 7803ca8",
    "0.6.0, 1adee28",
    "0.6.1, 8ff1d4c",
    "0.7.0, 98af50c",
    "0.8.0, 5f4dd7e",
    "0.9.0, 18468e4",
    "0.9.1, f287ec3",
    "0.9.2, f269552"
  })
  void aClusterOfARecentReleaseServesAfterEveryStep(String release, String commit)
      throws IOException, GeneralSecurityException {
    try (Deployment cluster = new Deployment(dir, install(commit))) {
      assertAllRun(cluster, release);
      Town town = new Town();
      town.writeAndCheck(cluster.gateway());
      String oldSession = cluster.gateway().save(editedLongPosts()).session();
      cluster.command("migrate", "start", "--shards", "0", "--wait").succeeded();
      boolean knowsWatchTokens = release.compareTo("0.7.0") >= 0;
      if (!knowsWatchTokens) {
        Shell.feedshift(
                "tokens", "add", "eyes", "--scope=watch", "--config", dir.resolve("cluster.json"))
            .failed(1, "runs release " + release, "Upgrade every node first");
      }
      for (String step : steps("0.4.0 or 0.5.0")) {
        take(cluster, step);
        town.writeAndCheck(cluster.gateway());
        town.check(cluster.gateway().withSession(oldSession));
      }
      assertAllRun(cluster, VERSION);
      cluster.command("tokens", "add", "eyes", "--scope=watch").succeeded();
      // The row copies are those that the old release wrote, and the list copy is new.
      cluster.command("migrate", "verify", "--shards", "0", "--wait").succeeded();
      cluster.command("migrate", "start", "--wait").succeeded();
      town.check(cluster.gateway());
      cluster.command("migrate", "rollback", "--wait").succeeded();
      town.check(cluster.gateway());
    }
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

  /** An earlier release's steps are taken with this release's archive, as the changelog says. */
  private static List<String> steps(String from) throws IOException {
    String upgrade =
        Files.readString(Shell.ROOT.resolve("CHANGELOG.md"))
            .split("\n### Upgrading from " + from + "\n", -1)[1]
            .split("\n##", -1)[0]
            .replaceAll("feedshift-\\d+\\.\\d+\\.\\d+", "feedshift-" + VERSION);
    return List.of(upgrade.split("\n\\d+\\. ", -1));
  }

  private void take(Deployment cluster, String step) throws IOException {
    for (Matcher commands = COMMANDS.matcher(step); commands.find(); ) {
      run(cluster, commands.group(1));
    }
  }

  private void run(Deployment cluster, String commands) throws IOException {
    Path opt = dir.resolve("opt");
    String script =
        "set -euo pipefail; PATH=/opt/feedshift/bin:$PATH\n%s"
            .formatted(commands)
            .replace("/opt", opt.toString())
            .replace("nodes restart", "nodes restart --timeout 60");
    var ended =
        CompletableFuture.supplyAsync(
            () -> Shell.run(new ProcessBuilder("bash", "-c", script).directory(dir.toFile())));
    while (!ended.isDone()) {
      cluster.supervise();
      LockSupport.parkNanos(50_000_000);
    }
    Shell.Result result = ended.join();
    assertThat(result.exit()).as("%s%n%s", result, cluster.logs()).isZero();
  }

  /** It refuses everything, which a log that fits its disk can bear. */
  private HttpServer startBucket() throws IOException {
    HttpServer bucket =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/",
        exchange -> {
          signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        });
    bucket.start();
    return bucket;
  }

  private static void setKeys(Deployment cluster, HttpServer bucket, String age)
      throws IOException {
    cluster.editFile(file ->
        file.putObject("archive")
            .putObject("east")
            .put("local_mb", 1000)
            .put("endpoint", "http://" + Deployment.HOST + ":" + bucket.getAddress().getPort())
            .put("region", "here")
            .put("bucket", "log")
            .put("access_key", age + "-key")
            .put("secret_key", age + "-secret"));
  }

  /** The unpacked release of a commit. It is built once, and kept. */
  private static Path build(String commit) throws IOException {
    Shell.onPath("git");
    assumeTrue(
        Shell.run("git", "-C", Shell.ROOT, "cat-file", "-e", commit).exit() == 0,
        "this checkout lacks commit " + commit);
    Path sources = Files.createDirectories(Shell.ROOT.resolve(".build/releases/" + commit));
    Shell.run(
            "bash",
            "-c",
            "set -o pipefail; git -C \"$0\" archive \"$1\" | tar -x -C \"$2\" && \"$2/bin/feedshift\" --version",
            Shell.ROOT,
            commit,
            sources)
        .succeeded();
    return sources.resolve("cli/target/feedshift");
  }
}
