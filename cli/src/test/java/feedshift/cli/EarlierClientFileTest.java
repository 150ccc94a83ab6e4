package feedshift.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import feedshift.cli.cluster.ClientFile;
import feedshift.cli.cluster.Credentials;
import feedshift.core.config.ClusterConfig.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands for the whole cluster, with a client file that names only the east's gateway. */
@Timeout(60)
class EarlierClientFileTest {
  @TempDir Path dir;
  private volatile String dcs = "";
  private final StringWriter errors = new StringWriter();
  private final HttpServer east =
      HttpServer.create(
          new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);

  EarlierClientFileTest() throws IOException {
    east.start();
  }

  @AfterEach
  void stop() {
    east.stop(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "views enable likes", "views list"})
  void aCommandWorksUntilAWestJoinsAndThenSaysWhatTheFileLacks(String command) {
    dcs = "[\"east\"]";
    assertThat(run(command)).as(errors::toString).isZero();

    dcs = "[\"east\", \"west\"]";
    assertThat(run(command)).isEqualTo(2);
    assertThat(errors.toString()).contains("has a west", "west_gateways");
    assertThat(run(command + " --dc east")).isZero();
  }

  private int run(String command) {
    Path file = dir.resolve("client.json");
    String url = "http://127.0.0.1:" + east.getAddress().getPort();
    new ClientFile(1, List.of(url), List.of(), 1, null).write(file);
    new Credentials(new Tokens("app", "admin"), null).writeBeside(file);
    return Main.commandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(
            Stream.concat(Stream.of(command.split(" ")), Stream.of("--config=" + file))
                .toArray(String[]::new));
  }

  private void answer(HttpExchange exchange) throws IOException {
    byte[] body = ("{\"dc\": \"east\", \"dcs\": " + dcs + "}").getBytes(UTF_8);
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
