package feedshift.harness;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gives each of one event loop's requests to the gateway with the fewest open, as the Java client
 * does.
 */
final class Client {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int MAX_CONNECTIONS = 256;
  private static final long LONGEST_RETRY_WAIT_MS = 200;

  private final EventLoop loop;
  private final List<GatewayPool> pools;
  private int turn;

  Client(EventLoop loop, ClusterFile cluster, int dc) {
    this.loop = loop;
    int each = Math.ceilDiv(MAX_CONNECTIONS, cluster.gateways(dc).size());
    pools =
        cluster.gateways(dc).stream()
            .map(url -> new GatewayPool(loop, url, Share.DC_NAMES.get(dc), each))
            .toList();
    turn = new SplittableRandom().nextInt(pools.size());
  }

  /** Only on the loop. The answer's body is good only during the callback. */
  void send(Request request, Consumer<Answer> callback) {
    for (int tries = 0; tries <= pools.size(); tries++) {
      turn = (turn + 1) % pools.size();
      if (pools.get(turn).seemsUp()) {
        break;
      }
    }
    GatewayPool best = pools.get(turn);
    for (int step = 1; step < pools.size(); step++) {
      GatewayPool other = pools.get((turn + step) % pools.size());
      if (other.openRequests() < best.openRequests() && other.seemsUp()) {
        best = other;
      }
    }
    best.send(request, callback);
  }

  /** Opens about so many connections, and at least two to each gateway. Only on the loop. */
  void warm(int connections) {
    for (int i = 0; i < Math.max(connections, 2 * pools.size()); i++) {
      send(Request.get("/healthz", "none", Duration.ofSeconds(10)), _ -> {});
    }
  }

  /** Sends once from another thread, and waits. */
  Answer call(Request request) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    loop.execute(() -> send(request, reply -> answer.complete(reply.copy())));
    return answer.join();
  }

  /** Sends from another thread until the outcome is known. */
  Answer insist(Request request) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (int attempt = 0; ; attempt++) {
      Answer answer = call(request);
      if (!answer.isUnknown()) {
        return answer;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new RunFailed(request + " got nowhere in " + PATIENCE.toSeconds() + " s; " + answer);
      }
      Threads.sleep(Duration.ofMillis(retryWaitMs(attempt)));
    }
  }

  /** Retry-After counts whole seconds, which would leave a briefly full cluster idle. */
  static long retryWaitMs(int attempt) {
    return Math.min(LONGEST_RETRY_WAIT_MS, 20L * (attempt + 1));
  }
}
