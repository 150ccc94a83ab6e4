package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Takes the steps of docs/importing.md for a running app, as the page prints them. */
@UsesSharedCluster
class RedisMoveIT {
  private static final Pattern BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

  /** The system's own Python comes first, since that is the one with Debian's packages. */
  private static final String PATH =
      Shell.PACKAGED.resolve("bin") + ":/usr/bin:" + System.getenv("PATH");

  private enum Step {
    BEGIN,
    RELAY,
    COPY,
    END
  }

  @TempDir Path temp;
  private final List<Process> started = new ArrayList<>();
  private final AtomicBoolean isWriting = new AtomicBoolean(true);
  private List<String> commands;
  private Cluster cluster;
  private RedisApp app;

  @BeforeEach
  void startTheApp(Cluster cluster) throws IOException {
    this.cluster = cluster;
    assumeTrue(
        Shell.run("env", "PATH=" + PATH, "python3", "-c", "import redis").exit() == 0,
        "Python lacks the module redis");
    app = new RedisApp(temp);
    String section =
        Files.readString(Shell.ROOT.resolve("docs/importing.md"))
            .split("\n### From Redis\n", -1)[1]
            .split("\n## ", -1)[0];
    commands = BLOCK.matcher(section).results().map(block -> block.group(1).strip()).toList();
    assertThat(commands).hasSameSizeAs(Step.values());
    Files.createSymbolicLink(temp.resolve("docs"), Shell.ROOT.resolve("docs"));
    Files.copy(cluster.dir().resolve("cluster.json"), temp.resolve("cluster.json"));
  }

  @AfterEach
  void stop() throws IOException {
    isWriting.set(false);
    started.forEach(RedisMoveIT::kill);
    Files.deleteIfExists(temp.resolve("docs"));
    if (app != null) {
      app.close();
    }
  }

  @Test
  void theGuidesStepsAreRightUnderWritesCrashesAndRepeats() throws Exception {
    List<CompletableFuture<Void>> writers = IntStream.range(0, 3).mapToObj(this::write).toList();
    Shell.run(command(Step.COPY)).failed(1, "only between begin and end");
    Shell.run(command(Step.BEGIN)).succeeded();
    Random random = new Random(1);
    for (int crash = 0; crash < 4; crash++) {
      Process relay = start(Step.RELAY);
      Process copy = start(Step.COPY);
      copy.waitFor(200 + random.nextInt(600 << crash), TimeUnit.MILLISECONDS);
      kill(copy);
      kill(relay);
    }
    start(Step.RELAY);
    start(Step.RELAY); // as when a supervisor takes the first for dead
    Shell.run(command(Step.COPY)).succeeded();
    Shell.run(command(Step.BEGIN)).succeeded();
    assertThat(Shell.run(command(Step.COPY)).succeeded().out())
        .matches("([\\d,]+) valid events\n0 saved, \\1 duplicates\n");
    Shell.run(command(Step.END)).succeeded();
    Shell.run(command(Step.BEGIN)).succeeded();
    Shell.run(command(Step.COPY)).failed(1, "only between begin and end");
    isWriting.set(false);
    writers.forEach(CompletableFuture::join);

    assertThat(differences()).isEmpty();
    try (Jedis redis = app.connect()) {
      assertThat(redis.exists("feedshift:changed")).isFalse();
    }
  }

  /**
   * Shows that the check above can fail. The app's changes reach both systems, as before. But the
   * copy takes every row as it finds it, with any id that is unique and the time of the conversion.
   */
  @Test
  void aPlainCopyBesideWritesToBothSystemsIsWrong() throws Exception {
    List<ObjectNode> rows = new ArrayList<>();
    Random random = new Random(1);
    try (Jedis redis = app.connect()) {
      redis.set("feedshift:stage", "copied"); // changes are sent, and no row is marked
      start(Step.RELAY);
      IntStream.range(0, 1000).forEach(_ -> app.act(redis, random));
      for (long user : app.users) {
        redis
            .smembers("following:" + user)
            .forEach(other -> rows.add(Events.follow(user, Long.parseLong(other))));
      }
      for (RedisApp.Post post : app.posts) {
        JsonNode named = Events.checkin(post.author()).put("id", post.id());
        redis
            .smembers(post.key("likes"))
            .forEach(fan -> rows.add(Events.about(named, "like", Long.parseLong(fan))));
      }
      IntStream.range(0, 1000).forEach(_ -> app.act(redis, random));
    }
    long convertedAt = System.currentTimeMillis() + 1;
    rows.forEach(row -> row.put("time", convertedAt));
    cluster
        .command("import", Files.writeString(temp.resolve("rows"), Events.lines(rows)))
        .succeeded();

    assertThat(differences())
        .anyMatch(line -> line.startsWith("likes:"))
        .anyMatch(line -> line.matches("following:.* is true, and in Redis false"));
  }

  @Test
  void aCopyFailsIfAnotherRedisProcessTakesOver() throws Exception {
    Shell.run(command(Step.BEGIN)).succeeded();
    ProcessBuilder printing =
        command(Step.COPY).command("bash", "-c", "python3 docs/redis/move.py copy");
    Process copy = printing.start();
    started.add(copy);
    // Its first page is more than a pipe holds, so it now waits between two commands.
    assertThat(copy.getInputStream().read()).isPositive();
    app.restart(temp);
    copy.getInputStream().transferTo(OutputStream.nullOutputStream());
    assertThat(copy.waitFor()).isOne();
    assertThat(copy.errorReader().readLine()).contains("run it again");
  }

  @Test
  void theRelayKeepsChangesThatAProxyAnswersByItself() throws Exception {
    List<String> methods = new CopyOnWriteArrayList<>();
    HttpServer proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            exchange -> {
              exchange.getRequestBody().readAllBytes();
              methods.add(exchange.getRequestMethod());
              exchange.getResponseHeaders().add("Location", "/maintenance");
              exchange.sendResponseHeaders(methods.size() == 1 ? 302 : 200, -1);
              exchange.close();
            });
    proxy.start();
    try (Jedis redis = app.connect()) {
      Shell.run(command(Step.BEGIN)).succeeded();
      Random random = new Random(1);
      IntStream.range(0, 20).forEach(_ -> app.act(redis, random));
      long changes = redis.xlen("feedshift:outbox");
      ProcessBuilder relay = command(Step.RELAY);
      relay.environment().put("URL", "http://127.0.0.1:" + proxy.getAddress().getPort());
      started.add(relay.start());
      eventually(() -> assertThat(methods).startsWith("POST", "POST", "POST"));
      assertThat(redis.xlen("feedshift:outbox")).isEqualTo(changes);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aCopyNamesAKeyOfAnUnknownShape() {
    try (Jedis redis = app.connect()) {
      redis.sadd("following:1:requests", "3");
    }
    Shell.run(command(Step.BEGIN)).succeeded();
    Shell.run(command(Step.COPY)).failed(1, "following:1:requests");
  }

  @Test
  void theRelayEndsIfRedisFallsSilent() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      ProcessBuilder relay = command(Step.RELAY);
      relay.environment().put("REDIS_URL", "redis://127.0.0.1:" + silent.getLocalPort());
      started.add(relay.start());
      assertThat(started.getLast().waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(started.getLast().errorReader().readAllAsString()).contains("Timeout");
    }
  }

  /** In both data centers, once they show all that was sent. */
  private List<String> differences() {
    try (Jedis redis = app.connect()) {
      eventually(() -> assertThat(redis.xlen("feedshift:outbox")).isZero());
    }
    // A session that has written in every partition after those events sees them all.
    List<ObjectNode> last =
        IntStream.range(0, 200).mapToObj(_ -> Events.checkin(Events.newId())).toList();
    String session = cluster.east().save(last).session();
    List<String> found = new ArrayList<>(app.differences(cluster.east().withSession(session)));
    found.addAll(app.differences(cluster.west().withSession(session)));
    return found;
  }

  private CompletableFuture<Void> write(int seed) {
    return CompletableFuture.runAsync(
        () -> {
          Random random = new Random(seed);
          try (Jedis redis = app.connect()) {
            while (isWriting.get()) {
              app.act(redis, random);
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
            }
          }
        },
        Thread::startVirtualThread);
  }

  private ProcessBuilder command(Step step) {
    ProcessBuilder bash =
        new ProcessBuilder("bash", "-c", commands.get(step.ordinal())).directory(temp.toFile());
    bash.environment()
        .putAll(
            Map.of(
                "PATH", PATH,
                "REDIS_URL", app.url(),
                "URL", cluster.east().url().toString(),
                "TOKEN", cluster.appToken()));
    return bash;
  }

  private Process start(Step step) throws IOException {
    started.add(
        command(step)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start());
    return started.getLast();
  }

  private static void kill(Process process) {
    List<ProcessHandle> children = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
  }
}
