package feedshift.gateway.read;

import feedshift.core.api.StoreApi;
import feedshift.core.api.StoreApi.FeedQuery;
import feedshift.core.api.StoreApi.GatherQuery;
import feedshift.core.api.StoreApi.ReferencesQuery;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.HedgedCall;
import feedshift.gateway.routing.ShadowGroup;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Repeats one loop's reads on the row copies that take none yet, and times them for control. No
 * read waits for a shadow, and its answer is empty. A packet costs more than a read, so shadows
 * travel in batches. See journal/shadow-reads.md.
 */
public final class ShadowReads {
  private static final Duration GATHERING = Duration.ofMillis(10);

  /** A batch holds a row node's network thread for about 2 ms at most. */
  private static final int MOST_IN_BATCH = 16;

  /** Enough for a stall of a few hundred milliseconds. */
  private static final int MOST_OPEN_PER_NODE = 10;

  private static final class Batch {
    final List<FeedQuery> feeds = new ArrayList<>();
    final List<ReferencesQuery> references = new ArrayList<>();
    final List<GatherQuery> gathers = new ArrayList<>();
    int size;
  }

  private final GatewayNode node;
  private final Loop loop;
  private final Map<ShadowGroup, Batch> batches = new LinkedHashMap<>();
  private final Int2IntOpenHashMap open = new Int2IntOpenHashMap();
  private boolean isSendPlanned;

  ShadowReads(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Draws a read's lot, which {@link StoreRoutes#shadowGroup} compares with a shard's share. */
  int draw(StoreRoutes routes) {
    return routes.mostShadowEighths() == 0 ? 0 : loop.random().nextInt(8);
  }

  void add(FeedQuery query) {
    StoreRoutes routes = node.status().routes();
    int group = routes.shadowGroup(routes.shadowSharding().feedsOf(query.subject()), draw(routes));
    if (group >= 0) {
      batchOf(routes.shadowGroups().get(group)).feeds.add(query);
    }
  }

  /** Authors that share a list node need not share their row nodes. */
  void add(ReferencesQuery query) {
    StoreRoutes routes = node.status().routes();
    int lot = draw(routes);
    Map<Integer, LongArrayList> byGroup = new TreeMap<>();
    for (int at = 0; at < query.references().length; at += 2) {
      int group = routes.shadowGroup(routes.shadowSharding().feedsOf(query.references()[at]), lot);
      if (group >= 0) {
        LongArrayList references = byGroup.computeIfAbsent(group, _ -> new LongArrayList());
        references.addElements(references.size(), query.references(), at, 2);
      }
    }
    byGroup.forEach((group, references) ->
        batchOf(routes.shadowGroups().get(group))
            .references
            .add(
                new ReferencesQuery(
                    query.cut(), query.epochs(), references.toLongArray(), query.stretch())));
  }

  void add(ShadowGroup group, GatherQuery query) {
    batchOf(group).gathers.add(query);
  }

  private Batch batchOf(ShadowGroup group) {
    if (!isSendPlanned) {
      isSendPlanned = true;
      loop.schedule(GATHERING, this::sendAll);
    }
    Batch batch = batches.computeIfAbsent(group, _ -> new Batch());
    if (batch.size == MOST_IN_BATCH) {
      send(group, batch);
      batch = new Batch();
      batches.put(group, batch);
    }
    batch.size++;
    return batch;
  }

  private void sendAll() {
    isSendPlanned = false;
    batches.forEach(this::send);
    batches.clear();
  }

  private void send(ShadowGroup group, Batch batch) {
    int[] nodes = group.copies().nodes();
    int drawn = loop.random().nextInt(nodes.length);
    int copy = drawn;
    while (group.copies().live() != 0 && (group.copies().live() >> copy & 1) == 0) {
      copy = loop.random().nextInt(nodes.length);
    }
    int chosen = (1 << drawn | 1 << copy) & group.shadowed();
    for (int i = 0; i < nodes.length; i++) {
      if ((chosen >> i & 1) != 0) {
        send(nodes[i], group.shards(), batch);
      }
    }
  }

  private void send(int row, int[] shards, Batch batch) {
    if (open.get(row) == MOST_OPEN_PER_NODE) {
      node.metrics().shadowAnswered(row, Long.MAX_VALUE);
      return;
    }
    open.addTo(row, 1);
    long askedAt = node.host().nanoTime();
    loop.call(
        row,
        StoreApi.SHADOW,
        new StoreApi.Shadows(shards, batch.feeds, batch.references, batch.gathers),
        HedgedCall.TIMEOUT,
        _ -> ended(row, node.host().nanoTime() - askedAt),
        _ -> ended(row, Long.MAX_VALUE));
  }

  private void ended(int row, long nanos) {
    open.addTo(row, -1);
    node.metrics().shadowAnswered(row, nanos);
  }
}
