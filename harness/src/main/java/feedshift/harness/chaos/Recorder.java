package feedshift.harness.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import feedshift.harness.ClusterFile;
import feedshift.harness.Threads;
import feedshift.harness.history.Call;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.Fault;
import feedshift.harness.history.History;
import feedshift.harness.history.Reply;
import feedshift.harness.history.Watches;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Sends calls to a data center's live gateways, as a load balancer would, and keeps the history.
 */
final class Recorder implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);
  private static final Duration PROBE = Duration.ofMillis(250);

  private final ClusterFile cluster;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> silent = ConcurrentHashMap.newKeySet();
  private final List<Exchange> exchanges = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final long origin = System.nanoTime();
  private volatile boolean closed;

  Recorder(ClusterFile cluster) {
    this.cluster = cluster;
    for (int dc = 0; dc < 2; dc++) {
      gateways(dc).forEach(gateway -> Thread.startVirtualThread(() -> watch(gateway)));
    }
  }

  /** Microseconds since the run began. */
  long now() {
    return (System.nanoTime() - origin) / 1000;
  }

  /** Makes a client's call, which goes into the history. */
  Exchange send(Call call) {
    ClusterFile.Node gateway = choose(call.dc());
    long start = now();
    return record(call, gateway, start, send(gateway, call, TIMEOUT));
  }

  /** Watches counters for a few events, each of which goes into the history. */
  void watch(Call call, Consumer<Exchange> onAnswer) {
    ClusterFile.Node gateway = choose(call.dc());
    long start = now();
    try {
      HttpResponse<InputStream> head =
          http.send(requestOf(gateway, call, TIMEOUT), HttpResponse.BodyHandlers.ofInputStream());
      try (Scanner body = new Scanner(head.body(), UTF_8)) {
        Thread alarm = Thread.startVirtualThread(() -> closeLater(head.body()));
        if (head.statusCode() != 200) {
          String text = new String(head.body().readAllBytes(), UTF_8);
          onAnswer.accept(record(call, gateway, start, replyOf(head, text)));
        } else {
          body.findAll("(?s).*?\n\n")
              .flatMap(event -> Watches.readIn(event.group()).stream())
              .limit(Watches.EVENTS_PER_ANSWER)
              .forEach(read -> onAnswer.accept(record(call, gateway, start, read)));
        }
        alarm.interrupt();
      }
    } catch (IOException _) {
      // A watcher that gets nothing has nothing to check.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A request's timeout covers only the head of its answer. */
  private static void closeLater(InputStream body) {
    try (body) {
      Thread.sleep(TIMEOUT);
    } catch (IOException | InterruptedException _) {
      // The watch has ended by itself.
    }
  }

  private synchronized Exchange record(
      Call call, ClusterFile.Node gateway, long start, Reply reply) {
    exchanges.add(new Exchange(call, gateway.name(), start, now(), reply));
    return exchanges.getLast();
  }

  /** Makes an operator's call, which does not. An empty body means a GET. */
  Reply admin(int dc, String path, String body) {
    return send(
        choose(dc),
        new Call(dc, path, body, Map.of("content-type", "application/json"), null, false),
        TIMEOUT);
  }

  synchronized void add(Fault fault) {
    faults.add(fault);
  }

  synchronized History history() {
    return new History(List.copyOf(exchanges), List.copyOf(faults));
  }

  @Override
  public void close() {
    closed = true;
    http.shutdownNow();
  }

  private List<ClusterFile.Node> gateways(int dc) {
    return cluster.nodesIn(dc).stream().filter(node -> node.url() != null).toList();
  }

  private ClusterFile.Node choose(int dc) {
    List<ClusterFile.Node> live =
        gateways(dc).stream().filter(node -> !silent.contains(node.name())).toList();
    List<ClusterFile.Node> choices = live.isEmpty() ? gateways(dc) : live;
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  private void watch(ClusterFile.Node gateway) {
    while (!closed) {
      if (send(gateway, Call.get(0, "/healthz"), PROBE).status() == 200) {
        silent.remove(gateway.name());
      } else {
        silent.add(gateway.name());
      }
      Threads.sleep(PROBE.dividedBy(2));
    }
  }

  private HttpRequest requestOf(ClusterFile.Node gateway, Call call, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(gateway.url() + call.path()))
            .timeout(timeout)
            .header("Feedshift-Dc", gateway.dc())
            .header(
                "Authorization",
                "Bearer " + (call.needsAdminToken() ? cluster.adminToken() : cluster.appToken()));
    call.headers().forEach(request::header);
    if (call.isWrite()) {
      request.POST(HttpRequest.BodyPublishers.ofString(call.body()));
    }
    return request.build();
  }

  private static Reply replyOf(HttpResponse<?> head, String body) {
    Map<String, String> headers = new HashMap<>();
    head.headers().map().forEach((name, values) -> headers.put(name, values.getFirst()));
    return new Reply(head.statusCode(), headers, body);
  }

  private Reply send(ClusterFile.Node gateway, Call call, Duration timeout) {
    try {
      HttpResponse<String> response =
          http.send(requestOf(gateway, call, timeout), HttpResponse.BodyHandlers.ofString());
      return replyOf(response, response.body());
    } catch (IOException e) {
      return Reply.none(e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Reply.none(e.toString());
    }
  }
}
