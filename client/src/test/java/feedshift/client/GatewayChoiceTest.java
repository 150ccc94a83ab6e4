package feedshift.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GatewayChoiceTest {
  /** It answers every call alike, and notes the methods of those under /v1. */
  private static final class Gateway implements AutoCloseable {
    final List<String> methods = new CopyOnWriteArrayList<>();
    final HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    volatile Map<String, String> headers;

    Gateway(String serves) throws IOException {
      headers = Map.of("Feedshift-Serves", serves);
      server.createContext(
          "/",
          exchange -> {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestURI().getPath().startsWith("/v1/")) {
              methods.add(exchange.getRequestMethod());
            }
            headers.forEach(exchange.getResponseHeaders()::add);
            byte[] body =
                "{\"saved\":1,\"duplicates\":0,\"reviews\":0,\"stars\":0}".getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
          });
      server.start();
    }

    URI url() {
      return URI.create("http://localhost:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  @Test
  @Timeout(120)
  void theClientFollowsWhatGatewaysSayOfThemselves() throws Exception {
    try (Gateway starved = new Gateway("reads");
        Gateway well = new Gateway("reads");
        Gateway writer = new Gateway("writes")) {
      starved.headers = Map.of("Feedshift-Serves", "reads", "Feedshift-Avoid", "true");
      Session session =
          Feedshift.builder(List.of(starved.url(), well.url(), writer.url()), "token")
              .build()
              .session();
      while (starved.methods.isEmpty() || well.methods.isEmpty() || writer.methods.isEmpty()) {
        call(session);
      }
      Thread.sleep(50); // the ranks are a moment behind the answers
      List.of(starved, well, writer).forEach(gateway -> gateway.methods.clear());
      for (int i = 0; i < 10; i++) {
        call(session);
      }
      assertThat(starved.methods).isEmpty();
      assertThat(well.methods).hasSize(10).containsOnly("GET");
      assertThat(writer.methods).hasSize(10).containsOnly("POST");

      starved.headers = well.headers;
      while (starved.methods.isEmpty()) {
        call(session);
      }
    }
  }

  private static void call(Session session) {
    session.rating(7);
    session.save(Event.of(1, 1, Instant.now()).follow(2));
  }
}
