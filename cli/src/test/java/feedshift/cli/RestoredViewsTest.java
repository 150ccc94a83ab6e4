package feedshift.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import feedshift.cli.cluster.ClientFile;
import feedshift.cli.cluster.Credentials;
import feedshift.core.config.ClusterConfig.Tokens;
import feedshift.core.config.View;
import feedshift.core.event.ExportStamp;
import feedshift.runtime.ByteWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredViewsTest {
  @TempDir Path dir;
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final HttpServer gateway =
      HttpServer.create(
          new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);

  RestoredViewsTest() throws IOException {
    gateway.start();
  }

  @AfterEach
  void stop() {
    gateway.stop(0);
  }

  @Test
  void aRestoreEnablesTheExportedClustersViewsOnBothSides() throws IOException {
    restore(List.of());
    assertThat(calls).isEmpty();

    restore(List.of(View.GRAPH));
    assertThat(calls)
        .containsExactly("/east/v1/admin/views/graph/enable", "/west/v1/admin/views/graph/enable");
  }

  private void restore(List<View> views) throws IOException {
    ByteWriter export = new ByteWriter();
    new ExportStamp(
            new ExportStamp.Start(ExportStamp.FROM_THE_START, "AAAA", 1, views),
            new ExportStamp.End(ExportStamp.fingerprint("AAAA"), 0, 0))
        .writeTo(export);
    Path backup = Files.write(dir.resolve("backup"), export.putByte('\n').toArray());
    Path file = dir.resolve("client.json");
    String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
    new ClientFile(1, List.of(url + "/east"), List.of(url + "/west"), 1, null).write(file);
    new Credentials(new Tokens("app", "admin"), null).writeBeside(file);

    assertThat(Main.commandLine().execute("import", backup.toString(), "--config=" + file))
        .isZero();
  }

  private void answer(HttpExchange exchange) throws IOException {
    calls.add(exchange.getRequestURI().getPath());
    byte[] body = ("{\"dc\": \"" + calls.getLast().split("/", -1)[1] + "\"}").getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
