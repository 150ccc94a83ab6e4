package feedshift.system;

import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster of real processes. */
class Cluster implements AutoCloseable {
  static final int SHARDS = 8;
  static final List<String> DCS = List.of("east", "west");

  private final Path launcher;
  private final Path dir;
  private boolean cut;

  Cluster(Path launcher, Path dir) {
    this.launcher = launcher;
    this.dir = dir;
  }

  Path dir() {
    return dir;
  }

  /** Runs a feedshift command on this cluster. */
  Shell.Result command(Object... arguments) {
    return Shell.run(
        Stream.of(List.of(launcher), List.of(arguments), List.of("--dir", dir))
            .flatMap(List::stream)
            .toArray());
  }

  Cluster up() {
    command("local", "up", "--shards", SHARDS, "--memory-gb", 4.5).succeeded();
    return this;
  }

  void down() {
    command("local", "down").succeeded();
  }

  void start(String node) {
    command("local", "start", node).succeeded();
    eventually(() ->
        assertThat(
                admin(node(node).path("dc").asString()).get("/v1/admin/nodes").ok().path("nodes"))
            .anyMatch(info ->
                info.path("name").asString().equals(node) && info.path("ready").asBoolean()));
  }

  /** Sends SIGKILL. */
  void kill(String node) {
    assertThat(process(node).orElseThrow().destroyForcibly()).isTrue();
    awaitExit(node);
  }

  void awaitExit(String node) {
    eventually(() -> assertThat(isRunning(node)).isFalse());
  }

  void partition() {
    cut = true;
    command("local", "partition").succeeded();
  }

  void heal() {
    command("local", "heal").succeeded();
    cut = false;
  }

  JsonNode file() {
    return JsonMapper.shared().readTree(dir.resolve("cluster.json"));
  }

  JsonNode node(String name) {
    return file()
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** The last lines that a node has logged. */
  String logTail(String node) throws IOException {
    List<String> lines = Files.readAllLines(dir.resolve("logs/" + node + ".log"));
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 30), lines.size()));
  }

  String adminToken() {
    return file().path("admin_token").asString();
  }

  String appToken() {
    return file().path("app_token").asString();
  }

  Gateway gateway(String dc, int number) {
    URI url = URI.create(node(dc + "-gateway-" + number).path("url").asString());
    return new Gateway(url, Map.of()).withToken(appToken());
  }

  /** The store that serves until a test moves the shards. */
  String firstStore() {
    return "list";
  }

  Gateway east() {
    return gateway("east", 1);
  }

  Gateway west() {
    return gateway("west", 1);
  }

  Gateway admin(String dc) {
    return gateway(dc, 1).withToken(adminToken());
  }

  /** One field of every shard's status. */
  List<String> shards(String dc, String field) {
    return admin(dc)
        .read("/v1/admin/migration")
        .ok()
        .path("shards")
        .valueStream()
        .map(shard -> shard.path(field).asString())
        .toList();
  }

  /** Asks both data centers for a step of the move. */
  void ask(String action, String body) {
    for (String dc : DCS) {
      Gateway.settle(() -> admin(dc).post("/v1/admin/migration/" + action, body)).is(202);
    }
  }

  void awaitAll(String state) {
    for (String dc : DCS) {
      eventually(() -> assertThat(shards(dc, "state")).containsOnly(state));
    }
  }

  void moveToRowStore() {
    ask("start", "{}");
    awaitAll("moved");
  }

  void rollBack() {
    ask("rollback", "{}");
    awaitAll("idle");
  }

  /** Undoes whatever a test did to the nodes, the link or the move. */
  void restore() {
    if (!file()
        .path("nodes")
        .valueStream()
        .allMatch(node -> isRunning(node.path("name").asString()))) {
      up();
    }
    if (cut) {
      heal();
    }
    rollBack();
  }

  @Override
  public void close() {
    down();
  }

  /** An orphan may linger as a zombie, which has no command. */
  private boolean isRunning(String node) {
    return process(node).flatMap(process -> process.info().command()).isPresent();
  }

  private Optional<ProcessHandle> process(String node) {
    return ProcessHandle.of(node(node).path("pid").asLong());
  }
}
