package feedshift.gateway;

import feedshift.core.LogApi;
import feedshift.core.StoreApi;
import feedshift.runtime.Loop;
import java.util.List;
import java.util.stream.IntStream;

/** What the reads of one loop share. */
final class ReadContext {
  private static final int MAX_OPEN = 4096;
  private static final int TURN_BITS = 20;

  final GatewayNode node;
  final Loop loop;
  final VisibleCuts cuts;
  final Replicas<LogApi.OwnWritesQuery, LogApi.OwnWrites> ownWrites;
  final Replicas<StoreApi.FeedQuery, StoreApi.FeedRow> feeds;
  final Replicas<StoreApi.GatherQuery, StoreApi.Gathered> gathers;
  final List<Route> partitions;
  final JsonOut scratch = new JsonOut();

  private final int firstTurn;
  private int open;

  ReadContext(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
    firstTurn = node.host().node();
    HedgeTimer timer = new HedgeTimer(node.host(), loop);
    cuts = new VisibleCuts(node, loop, timer, this::turn);
    ownWrites = new Replicas<>(node, loop, timer, LogApi.OWN_WRITES);
    feeds = new Replicas<>(node, loop, timer, Detour.FEED);
    gathers = new Replicas<>(node, loop, timer, Detour.GATHER);
    partitions =
        IntStream.range(0, node.layout().partitions())
            .mapToObj(p -> new Route(node.layout().logReplicas(node.dc(), p)))
            .toList();
  }

  void start(Exchange exchange, Query query, long viewer) {
    exchange.requireValidSession();
    if (open >= MAX_OPEN) {
      throw new Problem(503, "too many reads are in flight");
    }
    open++;
    new Read(this, exchange, query, viewer).start();
  }

  void closed() {
    open--;
  }

  /**
   * Picks which copy a call tries first. The loop keeps to one for about 1 ms, so that the calls of
   * concurrent reads go to the same nodes and share packets. For much longer, two gateways that
   * meet at one node would overload it.
   */
  int turn() {
    return (int) ((node.host().nanoTime() >> TURN_BITS) + firstTurn) & ((1 << 20) - 1);
  }
}
