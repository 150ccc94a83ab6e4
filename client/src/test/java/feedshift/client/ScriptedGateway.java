package feedshift.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A gateway that answers with the given statuses, and then with 200. */
final class ScriptedGateway implements AutoCloseable {
  static final int HANG_UP = -1;
  static final int STALL = -2;

  record Seen(String body, String session, String path, String chains) {}

  final List<Seen> seen = new CopyOnWriteArrayList<>();
  volatile String behind = "";
  volatile @Nullable String session;
  volatile @Nullable String chainFates = "continued";

  /** If it is set, refusals are those of a ready gateway, and name this field. */
  volatile @Nullable String refusedField;

  /** The bodies of the next refusals. */
  final Queue<String> problems = new ConcurrentLinkedQueue<>();

  volatile boolean isProxy;

  /** The cluster's history. */
  volatile String history = "first";

  /** The status of {@code /readyz}, which is no part of the script. */
  volatile int readiness = 503;

  /** A longer body never arrives. */
  volatile int longestBody = Integer.MAX_VALUE;

  /** A request that holds this text needs the archive, which is down. */
  volatile @Nullable String archived;

  volatile int archivedStatus = 503;

  /** The open answers of server-sent events. */
  final List<OutputStream> watchers = new CopyOnWriteArrayList<>();

  volatile boolean refusesWatchers;

  final Queue<Integer> statuses;
  private final HttpServer server;

  ScriptedGateway(Integer... statuses) throws IOException {
    this(new ConcurrentLinkedQueue<>(List.of(statuses)));
  }

  /** Gateways may share a script, whichever of them is asked first. */
  ScriptedGateway(Queue<Integer> statuses) throws IOException {
    this.statuses = statuses;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.createContext(
        "/readyz",
        exchange -> {
          if (readiness != STALL) {
            exchange.sendResponseHeaders(readiness, -1);
            exchange.close();
          }
        });
    server.start();
  }

  URI url() {
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  private void answer(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    if (body.length() > longestBody) {
      return;
    }
    seen.add(
        new Seen(
            body,
            exchange.getRequestHeaders().getFirst("Feedshift-Session"),
            exchange.getRequestURI().getPath(),
            exchange.getRequestHeaders().getFirst("Feedshift-Chains")));
    int status = statuses.isEmpty() ? 200 : statuses.remove();
    String old = archived;
    if (old != null && body.contains(old)) {
      status = archivedStatus;
      problems.add("{\"detail\":\"log partition 0 did not confirm the write (needs_archive)\"}");
    }
    if (status == 200
        && "text/event-stream".equals(exchange.getRequestHeaders().getFirst("Accept"))) {
      if (!refusesWatchers) {
        exchange.sendResponseHeaders(200, 0);
        watchers.add(exchange.getResponseBody());
        WatchTest.send(exchange.getResponseBody(), seen.size());
        return;
      }
      status = 503;
    }
    if (status == STALL) {
      exchange.sendResponseHeaders(200, 100);
      exchange.getResponseBody().flush();
      return;
    }
    if (status != HANG_UP) {
      String answer =
          status == 200 && exchange.getRequestURI().getPath().equals("/v1/stream")
              ? "{\"events\":[],\"position\":\"next\",\"more\":false}"
              : status == 200
                  ? "{\"saved\":" + body.lines().count() + ",\"duplicates\":0}"
                  : !problems.isEmpty()
                      ? problems.remove()
                      : refusedField == null
                          ? "<h1>No</h1>"
                          : "{\"field\":\"" + refusedField + "\"}";
      if (!isProxy) {
        exchange
            .getResponseHeaders()
            .add("Feedshift-Session", requireNonNullElse(session, "after-" + seen.size()));
      }
      exchange.getResponseHeaders().add("Feedshift-History", history);
      if (chainFates != null) {
        exchange.getResponseHeaders().add("Feedshift-Chains", chainFates);
      }
      if (refusedField != null) {
        exchange.getResponseHeaders().add("Feedshift-Ready", "true");
      }
      if (!behind.isEmpty()) {
        exchange.getResponseHeaders().add("Feedshift-Behind", behind);
      }
      exchange.sendResponseHeaders(status, answer.length());
      exchange.getResponseBody().write(answer.getBytes(UTF_8));
    }
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
