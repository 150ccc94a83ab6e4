package feedshift.peers;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterFile;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real local Feedshift cluster. Like the peers, its stores have no injected latency. */
final class Cluster implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MOST_TRIES = 600;

  private final Path launcher;
  private final Path folder;
  private final Path file;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Layout layout;
  private boolean isUp;

  Cluster(Path launcher, Scratch scratch, int memoryGb) throws IOException {
    this.launcher = launcher;
    folder = scratch.resolve("feedshift");
    file = folder.resolve("cluster.json");
    scratch.onClose(this::close);
    local("up", "--memory-gb", Integer.toString(memoryGb));
    local("down");
    ClusterConfig c = ClusterFile.read(file);
    ClusterFile.write(
        file,
        new ClusterConfig(
            c.format(),
            c.appToken(),
            c.adminToken(),
            c.secret(),
            c.partitions(),
            c.shards(),
            c.rowCopies(),
            c.cutIntervalMs(),
            0,
            0,
            c.nodes()));
    local("up");
    layout = new Layout(ClusterFile.read(file));
  }

  private synchronized void local(String verb, String... options) throws IOException {
    isUp = verb.equals("up");
    List<String> command =
        new ArrayList<>(List.of(launcher.toString(), "local", verb, "--dir", folder.toString()));
    command.addAll(List.of(options));
    Path log = folder.resolveSibling("local-" + verb + ".log");
    if (new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .onExit()
            .join()
            .exitValue()
        != 0) {
      throw new IllegalStateException("`local " + verb + "` failed:\n" + Files.readString(log));
    }
  }

  Layout layout() {
    return layout;
  }

  ProcessHandle process(int node) {
    return ProcessHandle.of(layout.node(node).pid()).orElseThrow();
  }

  /** The processes of the east data center that have one of the roles. */
  List<ProcessHandle> processes(Role... roles) {
    return Arrays.stream(roles)
        .flatMapToInt(role -> Arrays.stream(layout.nodes(Dc.EAST, role)))
        .distinct()
        .mapToObj(this::process)
        .toList();
  }

  JsonNode get(Dc dc, String path) {
    return send(request(dc, path).build());
  }

  JsonNode post(Dc dc, String path, String type, byte[] body) {
    return send(
        request(dc, path)
            .header("Content-Type", type)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build());
  }

  private HttpRequest.Builder request(Dc dc, String path) {
    String token =
        path.startsWith("/v1/admin") ? layout.config().adminToken() : layout.config().appToken();
    return HttpRequest.newBuilder(
            URI.create(layout.node(layout.nodes(dc, Role.GATEWAY)[0]).url() + path))
        .header("Authorization", "Bearer " + token)
        .timeout(TIMEOUT);
  }

  private JsonNode send(HttpRequest request) {
    for (int tries = 1; ; tries++) {
      HttpResponse<byte[]> answer =
          http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
      int status = answer.statusCode();
      if (status / 100 == 2) {
        return JSON.readTree(answer.body());
      }
      if ((status != 429 && status != 503) || tries == MOST_TRIES) {
        throw new IllegalStateException(
            request.uri()
                + " got "
                + status
                + ": "
                + new String(answer.body(), StandardCharsets.UTF_8));
      }
      Tasks.sleep(Duration.ofMillis(200));
    }
  }

  @Override
  public synchronized void close() {
    http.shutdownNow();
    try {
      if (isUp) {
        local("down");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
