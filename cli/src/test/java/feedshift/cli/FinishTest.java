package feedshift.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import feedshift.core.ClusterFile;
import feedshift.core.Dc;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** {@code migrate finish --wait} against a stand-in gateway, whose shard 1 follows a script. */
@Timeout(30)
class FinishTest {
  private static final String MOVED = "\"epoch\":2,\"state\":\"moved\"";
  private static final String FINISHED = "\"epoch\":2,\"state\":\"finished\"";
  private static final String HELD = "\"epoch\":1,\"state\":\"ready\"";
  private static final String LEAVING = "\"epoch\":2,\"state\":\"rolling_back\"";
  private static final String SENT_BACK =
      "\"epoch\":3,\"state\":\"ready\",\"detail\":\"cutover is held\"";
  private static final String MOVED_AGAIN = "\"epoch\":4,\"state\":\"moved\"";

  @TempDir Path dir;
  private final StringWriter errors = new StringWriter();
  private final AtomicInteger polls = new AtomicInteger();

  @Test
  void waitsForAMovedShard() throws IOException {
    assertThat(finish(MOVED, MOVED, MOVED, FINISHED)).isZero();
    assertThat(polls).hasValue(4);
  }

  @Test
  void passesOverAShardThatTheOperatorHolds() throws IOException {
    assertThat(finish(HELD)).isZero();
  }

  @Test
  void failsForAShardThatWasSentBack() throws IOException {
    assertMissed(finish(SENT_BACK));
  }

  @Test
  void failsForAShardThatIsSentBackMeanwhile() throws IOException {
    assertMissed(finish(MOVED, MOVED, LEAVING));
  }

  @Test
  void doesNotWaitForAShardThatMovedAfterTheCommand() throws IOException {
    assertMissed(finish(SENT_BACK, MOVED_AGAIN));
  }

  @Test
  void tellsTrulyWhereShardsAreThatItDoesNotFree() {
    String json =
        """
        {"shards": [
          {"shard": 0, "serving": "row", "epoch": 2, "state": "rolling_back"},
          {"shard": 1, "serving": "row", "epoch": 2, "state": "moved", "paused": true,
           "rows": ["a", "b", "c"], "live": ["list", "a"]},
          {"shard": 2, "serving": "list", "epoch": 1, "state": "idle"}]}
        """;
    MigrationStatus status =
        MigrationStatus.of(
            Dc.EAST, JsonMapper.shared().readTree(json), BitSet.valueOf(new long[] {7}));
    assertThat(new Finish(Map.of(Dc.EAST, status)).describe(status))
        .containsExactly(
            "shards 1 are paused, and keep their list copies until migrate resume",
            "warning: shards 1 have fewer than two live row copies",
            "shards 0 are on the row store, but rolling back; migrate cutover calls that off",
            "shards 2 are on the list store",
            "keep the list nodes running: shards 0-2 are not finished");
  }

  private void assertMissed(int exitCode) {
    assertThat(exitCode).isEqualTo(Failure.SHARD_FAILED);
    assertThat(errors.toString()).contains("east: shards 1 ", "repeat finish");
  }

  private int finish(String... script) throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            0,
            "/",
            exchange -> answer(exchange, List.of(script)));
    server.start();
    try {
      return Main.commandLine()
          .setErr(new PrintWriter(errors, true))
          .execute("migrate", "finish", "--wait", "--dc=east", "--config=" + clusterFile(server));
    } finally {
      server.stop(0);
    }
  }

  private Path clusterFile(HttpServer server) throws IOException {
    Path file = dir.resolve("cluster.json");
    var config = Plans.plan(Plans.hosts(8, 1));
    ClusterFile.write(file, config);
    String text = Files.readString(file);
    for (String url : Gateways.urls(config, Dc.EAST)) {
      text = text.replace(url, "http://127.0.0.1:" + server.getAddress().getPort());
    }
    return Files.writeString(file, text);
  }

  private void answer(HttpExchange exchange, List<String> script) throws IOException {
    boolean isCommand = exchange.getRequestMethod().equals("POST");
    String shard = script.get(Math.min(isCommand ? 0 : polls.getAndIncrement(), script.size() - 1));
    byte[] body =
        "{\"shards\":[{\"shard\":0,%s},{\"shard\":1,%s}]}"
            .formatted(FINISHED, shard)
            .getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(isCommand ? 202 : 200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
