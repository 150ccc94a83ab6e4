package feedshift.gateway.stream;

import feedshift.core.config.ClusterVersion;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.UpgradeGate;
import feedshift.gateway.node.VisibleCuts;
import feedshift.gateway.query.Parameters;
import feedshift.gateway.routing.HedgeTimer;
import feedshift.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * {@code GET /v1/stream} on one loop. Only a few of its calls hold events at once, and the others
 * wait for a turn. A turn ends before the answer is sent, so a client that does not read keeps
 * none.
 */
public final class StreamEndpoint {
  public static final String PATH = "/v1/stream";
  public static final List<String> PARAMETERS = List.of("after", "types", "limit", "wait", "part");

  private static final int TURNS = 2;
  private static final int MOST_PAGE_BYTES = 1 << 20;

  /**
   * JSON takes up to six times the log's bytes, and every loop may have all of its turns in use.
   */
  private static final int HEAP_PARTS_PER_CORE = 48;

  final GatewayNode node;
  final Loop loop;
  final VisibleCuts cuts;

  /** How much of the log one answer may hold. */
  final int pageBytes;

  /** For each partition, the replica to ask. It changes only when that one fails. */
  final int[] replicas;

  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private int turnsInUse;

  public StreamEndpoint(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
    cuts = new VisibleCuts(node, loop, new HedgeTimer(node.host(), loop), node.host()::node);
    long share = node.host().heapBytes() / node.host().cores() / HEAP_PARTS_PER_CORE;
    pageBytes = Math.clamp(share, 1, MOST_PAGE_BYTES);
    replicas = new int[node.layout().partitions()];
    // The first replica usually leads, and has writes to acknowledge.
    Arrays.fill(replicas, 1);
  }

  /** Answers the exchange or throws a {@link Problem}. A long wait may outlast the call's token. */
  public void read(Exchange exchange, Parameters parameters, BooleanSupplier hasToken) {
    UpgradeGate.require(node, ClusterVersion.V0_11_0, "the stream");
    exchange.requireValidSession();
    new StreamRead(this, exchange, StreamRequest.of(parameters), hasToken).start();
  }

  /** The task must lead to one {@link #endTurn}. */
  void takeTurn(Runnable task) {
    if (turnsInUse < TURNS) {
      turnsInUse++;
      task.run();
    } else {
      waiting.add(task);
    }
  }

  void endTurn() {
    if (waiting.isEmpty()) {
      turnsInUse--;
    } else {
      loop.execute(waiting.remove());
    }
  }
}
