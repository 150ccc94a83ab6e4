package feedshift.host;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;

/**
 * Plain HTTP for a monitor: {@code /metrics}, {@code /healthz} and {@code /readyz}. It shows no
 * secrets and no users' data.
 */
final class MetricsServer {
  private static final int THREADS = 2;
  private static final String PATIENCE_SECONDS = "5";

  private MetricsServer() {}

  static void start(InetSocketAddress address, NodeService node) {
    // By default the JDK waits for ever, so two stalled clients would silence the health checks.
    System.setProperty("sun.net.httpserver.maxReqTime", PATIENCE_SECONDS);
    System.setProperty("sun.net.httpserver.maxRspTime", PATIENCE_SECONDS);
    // Strangers must not use up the file descriptors that the node's data needs.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    HttpServer server;
    try {
      server = HttpServer.create(address, 0);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + address, e);
    }
    server.createContext("/metrics", exchange -> send(exchange, 200, node.metricsText().text()));
    server.createContext("/healthz", exchange -> send(exchange, 200, "alive\n"));
    server.createContext(
        "/readyz",
        exchange -> {
          boolean ready = node.ready().getAsBoolean();
          send(exchange, ready ? 200 : 503, ready ? "ready\n" : "not ready\n");
        });
    // Threads of its own, so that a stalled scraper holds up nothing else.
    server.setExecutor(node.transport().threads().lazyPool("metrics", THREADS, () -> {}));
    server.start();
  }

  private static void send(HttpExchange exchange, int status, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(status, -1);
        return;
      }
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
