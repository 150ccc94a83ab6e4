package feedshift.harness;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One HTTP server over a naive store, which plays the gateways of both data centers. */
final class MockCluster implements AutoCloseable {
  static {
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  final NaiveStore store = new NaiveStore();
  final List<String> commands = Collections.synchronizedList(new ArrayList<>());

  /** Plants a fault in an answer. */
  volatile Consumer<ObjectNode> tamper = _ -> {};

  /** The same, only for a page that is gathered key by key. */
  volatile Consumer<ObjectNode> tamperInStores = _ -> {};

  volatile BooleanSupplier rowsAreUp = () -> true;
  volatile LongSupplier diskBytes = () -> 5_000_000;

  /** Writes whose body matches are refused, with nothing saved. */
  volatile Predicate<String> refuses = _ -> false;

  volatile int refuseOneWriteIn = Integer.MAX_VALUE;

  /** Requests whose path matches are never answered. */
  volatile Predicate<String> ignores = _ -> false;

  /** Single posts are unknown while this holds. */
  volatile BooleanSupplier hidesPosts = () -> false;

  /** Headers that every answer of the API gets. */
  volatile Map<String, String> headers = Map.of();

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 512);
  private int writes;
  private int starts;
  private int epoch = 1;
  private String state = "idle";

  MockCluster() throws IOException {
    server.createContext("/", this::serve);
    server.start();
  }

  static Rig quietRig(ClusterFile cluster) {
    return new Rig(cluster, new Progress(new PrintStream(OutputStream.nullOutputStream())));
  }

  ClusterFile file() {
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (String dc : Share.DC_NAMES) {
      nodes.add(
          new ClusterFile.Node(
              dc + "-main", dc, List.of("gateway", "row"), url, "127.0.0.1", 1, 0, null));
      nodes.add(
          new ClusterFile.Node(dc + "-list", dc, List.of("list"), null, "127.0.0.1", 1, 0, null));
    }
    return new ClusterFile("app", "admin", nodes);
  }

  void describeIn(Path dir) throws IOException {
    Files.writeString(dir.resolve("cluster.json"), Json.MAPPER.writeValueAsString(file()));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    if (ignores.test(exchange.getRequestURI().getPath())) {
      return;
    }
    if (exchange.getRequestURI().getPath().endsWith("/metrics")) {
      String metrics = "feedshift_node_ready 1\nfeedshift_node_heap_live_bytes 3.0E6\n";
      send(
          exchange,
          200,
          (metrics + "feedshift_node_start_time_seconds " + starts)
              .getBytes(StandardCharsets.UTF_8));
      return;
    }
    Map<String, String> query = new HashMap<>();
    for (String pair :
        Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "=").split("&", -1)) {
      query.put(pair.split("=", -1)[0], pair.split("=", -1)[1]);
    }
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    ObjectNode answer = Json.MAPPER.createObjectNode();
    int status =
        route(List.of(exchange.getRequestURI().getPath().split("/", -1)), query, body, answer);
    tamper.accept(answer);
    if (query.containsKey("gather")) {
      tamperInStores.accept(answer);
    }
    headers.forEach(exchange.getResponseHeaders()::add);
    exchange.getResponseHeaders().add("Feedshift-Store", serving());
    exchange.getResponseHeaders().add("Feedshift-Shard", "0");
    exchange.getResponseHeaders().add("Feedshift-Epoch", String.valueOf(epoch));
    send(exchange, status, Json.MAPPER.writeValueAsBytes(answer));
  }

  private static void send(HttpExchange exchange, int status, byte[] bytes) throws IOException {
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
    exchange.close();
  }

  private int route(List<String> path, Map<String, String> query, String body, ObjectNode answer) {
    if (path.size() == 2) {
      return 200;
    }
    switch (path.get(2)) {
      case "events" -> {
        if (refuses.test(body)) {
          return 429;
        }
        long saved = body.lines().map(Json.MAPPER::readTree).filter(store::save).count();
        answer.put("saved", saved).put("duplicates", body.lines().count() - saved);
        return ++writes % refuseOneWriteIn == 0 ? 503 : 200;
      }
      case "admin" -> admin(path, answer);
      case "counters" ->
          query.forEach((of, keys) -> {
            for (String key : keys.split(",", -1)) {
              answer.withObjectProperty(of).set(key, counters(of, key));
            }
          });
      default -> {
        String post = path.size() > 5 ? path.get(3) + ":" + path.get(5) : null;
        if (path.getLast().equals("counters")) {
          answer.setAll(
              post != null ? counters("posts", post) : counters(path.get(2), path.get(3)));
        } else if (post != null) {
          return store.has(post) && !hidesPosts.getAsBoolean() ? 200 : 404;
        } else {
          boolean home = path.get(2).equals("users") && path.get(4).equals("feed");
          page(store.feed(path.get(2) + "/" + path.get(3), home), query, answer);
        }
      }
    }
    return 200;
  }

  private ObjectNode counters(String of, String key) {
    return store.counters(
        of + "/" + key, Subject.Of.valueOf(of.toUpperCase(Locale.ROOT)).counters());
  }

  private void page(List<JsonNode> feed, Map<String, String> query, ObjectNode answer) {
    int limit = Integer.parseInt(query.getOrDefault("limit", "50"));
    List<JsonNode> rest =
        feed.stream()
            .filter(post -> cursor(post).compareTo(query.getOrDefault("cursor", "x")) < 0)
            .toList();
    ArrayNode entries = answer.putArray("entries");
    rest.stream().limit(limit).map(store::entry).forEach(entries::add);
    answer.put("next", rest.size() > limit ? cursor(rest.get(limit - 1)) : null);
  }

  private static String cursor(JsonNode post) {
    return "%013d-%019d".formatted(post.path("time").asLong(), post.path("id").asLong());
  }

  private void admin(List<String> path, ObjectNode answer) {
    if (path.size() > 4) {
      commands.add(String.join("/", path.subList(4, path.size())));
      starts += path.getLast().equals("stop") ? 1 : 0;
      state =
          Map.of("start", "moved", "rollback", "idle", "finish", "finished")
              .getOrDefault(path.get(4), state);
      epoch += state.equals("idle") == serving().equals("list") ? 0 : 1;
    }
    answer.put("visible_events", store.size()).put("lag_ms", 0);
    answer
        .putArray("shards")
        .addObject()
        .put("serving", serving())
        .put("state", state)
        .put("entries", 7);
    ArrayNode nodes = answer.putArray("nodes");
    for (String dc : Share.DC_NAMES) {
      nodes
          .addObject()
          .put("name", dc + "-main")
          .put("up", rowsAreUp.getAsBoolean())
          .put("disk_bytes", diskBytes.getAsLong());
    }
  }

  private String serving() {
    return epoch % 2 == 1 ? "list" : "row";
  }
}
