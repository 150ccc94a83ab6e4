package feedshift.harness;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Gives each of one event loop's requests to the gateway with the lowest cost, among those that its
 * {@link Choice} ranks best, as the Java client does.
 */
final class Client {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int MAX_CONNECTIONS = 256;
  private static final long LONGEST_RETRY_WAIT_MS = 200;
  private static final long GREETING_MS = 500;
  private static final Request GREETING = Request.get("/healthz", "none", Duration.ofSeconds(10));

  private final EventLoop loop;
  private final List<GatewayPool> pools;
  private final Choice choice;
  private int turn;

  Client(EventLoop loop, ClusterFile cluster, int dc) {
    this(loop, cluster, dc, Choice.ANY);
  }

  Client(EventLoop loop, ClusterFile cluster, int dc, Choice choice) {
    this.loop = loop;
    this.choice = choice;
    int count = cluster.gateways(dc).size();
    IntSupplier each = () -> Math.ceilDiv(MAX_CONNECTIONS, choice.sharers(count));
    pools =
        cluster.gateways(dc).stream()
            .map(url -> new GatewayPool(loop, url, Share.DC_NAMES.get(dc), each))
            .toList();
    turn = new SplittableRandom().nextInt(pools.size());
  }

  /** Only on the loop. The answer's body is good only during the callback. */
  void send(Request request, Consumer<Answer> callback) {
    int gateway = choose();
    Consumer<Answer> ended = choice.began(gateway);
    pools
        .get(gateway)
        .send(
            request,
            answer -> {
              choice.heard(gateway, answer);
              ended.accept(answer);
              callback.accept(answer);
            });
  }

  /**
   * Opens two connections to each gateway, and about so many more once those have said which
   * requests they want. Only on the loop.
   */
  void warm(int connections) {
    IntStream.range(0, 2 * pools.size()).forEach(i -> greet(i % pools.size()));
    var _ =
        loop.schedule(
            () -> IntStream.range(0, connections).forEach(_ -> greet(choose())),
            GREETING_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Equals take turns. The search starts behind the last one chosen, so that all get as many. */
  private int choose() {
    int best = -1;
    int bestRank = Integer.MAX_VALUE;
    long bestCost = Long.MAX_VALUE;
    IntUnaryOperator ranks = choice.ranks();
    for (int step = 1; step <= pools.size(); step++) {
      int gateway = (turn + step) % pools.size();
      GatewayPool pool = pools.get(gateway);
      int rank = ranks.applyAsInt(gateway);
      if (rank > 0 && choice.isDueACheck(gateway)) {
        greet(gateway);
      }
      if (!pool.seemsUp()) {
        choice.foundDown(gateway);
        continue;
      }
      long cost = choice.cost(gateway, pool.openRequests());
      if (rank < bestRank || (rank == bestRank && cost < bestCost)) {
        bestRank = rank;
        best = gateway;
        bestCost = cost;
      }
    }
    turn = best < 0 ? (turn + 1) % pools.size() : best;
    return turn;
  }

  private void greet(int gateway) {
    pools.get(gateway).send(GREETING, answer -> choice.heard(gateway, answer));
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
