package feedshift.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import feedshift.cli.cluster.ClientFile;
import feedshift.cli.cluster.Credentials;
import feedshift.cli.cluster.Gateways;
import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig.Tokens;
import feedshift.core.config.Dc;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Commands for the west, behind a stand-in proxy. Under {@code /west} it serves the west. Under the
 * other paths it serves the east, which shows that in the way that the path names.
 */
@Timeout(60)
class WrongDataCenterTest {
  private record Seen(String method, String uri, String meant) {}

  @TempDir Path dir;
  private final List<Seen> seen = new CopyOnWriteArrayList<>();
  private final StringWriter errors = new StringWriter();
  private final HttpServer proxy =
      HttpServer.create(
          new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::answer);

  WrongDataCenterTest() throws IOException {
    proxy.start();
  }

  @AfterEach
  void stop() {
    proxy.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "/west,  migrate rollback,        /v1/admin/migration/rollback?dc=west",
    "/west/, migrate finish,          /v1/admin/migration/finish?dc=west",
    "/west/, migrate status,          /v1/admin/migration?dc=west",
    "/west/, migrate limit 30,        /v1/admin/migration/limit?dc=west",
    "/west/, migrate plan --shards=0, /v1/admin/plan?shards=0&dc=west",
    "/west/, export --local,          /v1/admin/export?scope=local&dc=west",
    "/west/, import EVENTS,           /v1/events"
  })
  void aCallKeepsTheUrlsPathAndNamesItsDataCenter(String base, String command, String call)
      throws IOException {
    run(command, url(base));
    assertThat(seen).extracting(Seen::uri).contains("/west" + call).allMatch(this::isWests);
    assertThat(seen).extracting(Seen::meant).containsOnly("west");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/refuses", "/header", "/body"})
  void aCommandGoesOnToAUrlOfItsOwnDataCenter(String east) throws IOException {
    assertThat(run("migrate rollback", url(east), url("/west"))).as(errors::toString).isZero();
    assertThat(seen)
        .filteredOn(call -> call.method().equals("POST"))
        .extracting(Seen::uri)
        .singleElement()
        .matches(this::isWests);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/refuses", "/header", "/body"})
  void anAnswerFromTheOtherDataCenterIsNone(String east) {
    Gateways gateways =
        new Gateways(Dc.WEST, List.of(url(east)), "token", Duration.ofSeconds(20), Duration.ZERO);
    assertThatThrownBy(() -> gateways.get("/v1/admin/migration", Gateways.Answer::json))
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.exitCode()).isEqualTo(Failure.UNREACHABLE))
        .hasMessageContainingAll("meant for the west", "the east");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "127.0.0.1:PORT",
        "",
        "http://127.0.0.1:PORT/a b",
        "http://127.0.0.1:PORT/?side=west",
        "http://127.0.0.1:PORT/#west"
      })
  void aUrlThatCannotTakeAPathIsRefused(String pattern) throws IOException {
    String url = pattern.replace("PORT", String.valueOf(proxy.getAddress().getPort()));
    assertThat(run("migrate status", url)).isEqualTo(2);
    assertThat(errors.toString()).contains("is not a URL");
  }

  @Test
  void anImportGoesOnToAUrlOfItsOwnDataCenter() throws IOException {
    assertThat(run("import EVENTS", url("/refuses"), url("/west"))).as(errors::toString).isZero();
    assertThat(seen.getLast().uri()).isEqualTo("/west/v1/events");
  }

  private boolean isWests(String uri) {
    return uri.startsWith("/west/v1/");
  }

  private String url(String path) {
    return "http://127.0.0.1:" + proxy.getAddress().getPort() + path;
  }

  private int run(String command, String... westUrls) throws IOException {
    Path file = dir.resolve("client.json");
    new ClientFile(1, List.of(url("")), List.of(westUrls), 1, null).write(file);
    new Credentials(new Tokens("app", "admin"), null).writeBeside(file);
    Path events = Files.writeString(dir.resolve("events"), "{\"id\":1}\n");
    return Main.commandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(
            Stream.concat(
                    Stream.of(command.split(" "))
                        .map(word -> word.replace("EVENTS", events.toString())),
                    Stream.of("--dc=west", "--config=" + file))
                .toArray(String[]::new));
  }

  private void answer(HttpExchange exchange) throws IOException {
    String uri = exchange.getRequestURI().toString();
    String method = exchange.getRequestMethod();
    exchange.getRequestBody().readAllBytes();
    seen.add(new Seen(method, uri, exchange.getRequestHeaders().getFirst("Feedshift-Dc")));
    int status = method.equals("POST") && uri.contains("/admin/") ? 202 : 200;
    String body =
        """
        {"dc": "%s", "saved": 1, "limit_percent": 30,
         "shards": [{"shard": 0, "state": "idle", "goal": "list", "serving": "list"}]}
        """
            .formatted(uri.startsWith("/body") ? "east" : "west");
    if (uri.startsWith("/header")) {
      exchange.getResponseHeaders().add("Feedshift-Dc", "east");
    } else if (uri.startsWith("/refuses")) {
      status = 421;
      body = "{\"detail\": \"this call is meant for the west, but has reached the east\"}";
    } else if (uri.contains("/export")) {
      status = 403;
    }
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
