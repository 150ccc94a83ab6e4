package feedshift.store;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import feedshift.core.DcState;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.runtime.Bytes;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Spreads a backfill's traffic over the row nodes, which serve nobody yet, so that the log, which
 * acknowledges writes, scans and sends each chunk once for each {@link Peers#circle}. Every chunk
 * has one node of the circle as its relay. That node fetches it for all their shards, keeps it for
 * a while, and gives the others their parts. A relay is only a cache: whoever gets no answer from
 * one asks the log.
 *
 * <p>The first request for a chunk makes the relays of the next few fetch theirs. One chunk at a
 * time would leave the links idle while the log reads and derives.
 */
final class Relays implements ChangeSource {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MOST_FETCHES = 64;

  private record Start(int partition, LogApi.Place from) {}

  private static final class Chunk {
    final CompletableFuture<LogApi.Changes> changes = new CompletableFuture<>();
    long bytes;
    int served;
  }

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final LogClient log;
  private final Throttle throttle;
  private final LongSupplier lineage;
  private final Peers peers;
  private final int[] allShards;
  private final LinkedHashMap<Start, Chunk> chunks = new LinkedHashMap<>();
  private final Map<Integer, Long> failedAt = new HashMap<>();
  private boolean isReplaying = true;
  private long bytes;
  private int fetches;
  private long lastAsked;

  Relays(
      Host host, Loop loop, Layout layout, LogClient log, Throttle throttle, LongSupplier lineage) {
    this.lineage = lineage;
    this.throttle = throttle;
    this.host = host;
    this.loop = loop;
    this.layout = layout;
    this.log = log;
    peers = new Peers(layout, host.node());
    allShards = peers.shards();
    ClusterConfig.Node self = layout.node(host.node());
    if (self.roles().contains(Role.ROW) && areWorthwhile(layout, self.dc())) {
      Arrays.stream(peers.circle()).forEach(loop::keepWarm);
    }
    host.serve(
        StoreApi.RELAY,
        (_, query) -> {
          DcState.requireLineage(query.lineage(), lineage.getAsLong());
          CompletableFuture<LogApi.Changes> answer = new CompletableFuture<>();
          loop.execute(() -> serve(query, answer));
          return answer;
        });
    loop.execute(() ->
        loop.every(
            Duration.ofNanos(SHUN_NANOS),
            () -> {
              if (host.nanoTime() - lastAsked > SHUN_NANOS) {
                trimTo(0);
              }
            }));
  }

  /** Whether there are enough row nodes for relaying to save the log anything much. */
  static boolean areWorthwhile(Layout layout, Dc dc) {
    return layout.nodes(dc, Role.ROW).length > Layout.RAFT_REPLICAS;
  }

  @Override
  public void fetch(
      LogApi.ChangesQuery query,
      BooleanSupplier isWanted,
      Consumer<LogApi.Changes> onChanges,
      Runnable onGivenUp) {
    isReplaying = true;
    int relay = relayOf(query.partition(), query.from());
    Long failed = failedAt.get(relay);
    if (!isWanted.getAsBoolean() || (failed != null && host.nanoTime() - failed < SHUN_NANOS)) {
      log.fetch(query, isWanted, onChanges, onGivenUp);
      return;
    }
    loop.call(
        relay,
        StoreApi.RELAY,
        new LogApi.ChangesQuery(
            query.partition(),
            query.from(),
            query.to(),
            query.shards(),
            query.replay(),
            lineage.getAsLong()),
        TIMEOUT,
        onChanges,
        refusal -> {
          if (refusal.reason() != Refused.Reason.NOT_READY) {
            failedAt.put(relay, host.nanoTime());
          }
          log.fetch(query, isWanted, onChanges, onGivenUp);
        });
  }

  private int relayOf(int partition, LogApi.Place from) {
    int[] circle = peers.circle();
    return circle[Layout.bucket(Bytes.mix(from.east() + partition, from.west()), circle.length)];
  }

  /** A query for no shards is a hint that the chunk will soon be wanted. */
  @SuppressWarnings("FutureReturnValueIgnored") // the answer carries every outcome
  private void serve(LogApi.ChangesQuery query, CompletableFuture<LogApi.Changes> answer) {
    lastAsked = host.nanoTime();
    Start start = new Start(query.partition(), query.from());
    if (!covers(query)) {
      answer.completeExceptionally(
          new Refused(Refused.Reason.NOT_READY, "the relay takes other shards"));
      return;
    }
    if (!chunks.containsKey(start) && fetches < MOST_FETCHES) {
      load(start, query.to());
    }
    Chunk chunk = chunks.get(start);
    if (chunk == null) {
      answer.completeExceptionally(
          new Refused(Refused.Reason.OVERLOADED, "too many chunks are being fetched"));
      return;
    }
    if (query.shards().length == 0) {
      answer.complete(new LogApi.Changes(query.from(), new byte[0], List.of(), List.of(), 0));
      return;
    }
    chunk.changes.whenComplete((changes, failure) -> {
      // The node that asked first may have aimed at a later cut than this one does.
      if (failure != null || !query.to().holds(changes.reached())) {
        answer.completeExceptionally(
            new Refused(Refused.Reason.NOT_READY, "the relay lacks this range"));
        return;
      }
      answer.complete(
          new LogApi.Changes(
              changes.reached(),
              changes.headers(),
              Arrays.stream(query.shards())
                  .mapToObj(shard -> changes.shards().get(shard - allShards[0]))
                  .toList(),
              List.of(),
              changes.replica()));
      if (++chunk.served == 1) {
        hintAtNext(query, changes, chunk.bytes);
      }
      if (chunk.served == peers.circle().length && chunks.remove(start, chunk)) {
        bytes -= chunk.bytes;
      }
    });
  }

  private boolean covers(LogApi.ChangesQuery query) {
    return Arrays.stream(query.shards())
        .allMatch(shard -> Arrays.binarySearch(allShards, shard) >= 0);
  }

  private void hintAtNext(LogApi.ChangesQuery query, LogApi.Changes changes, long chunkBytes) {
    // Chunks that were fetched early must not push one another out of the circle's caches.
    long room =
        budget() / 4 * peers.circle().length / layout.partitions() / Math.max(1, chunkBytes);
    // A step rests in proportion to how long a fetch took, so fetching early would escape the pace.
    long ahead = (long) ((1 + changes.nextStops().size()) * Math.pow(throttle.share(), 2));
    Stream.concat(Stream.of(changes.reached()), changes.nextStops().stream())
        .takeWhile(from -> query.to().holds(from) && !from.equals(query.to()))
        .limit(Math.min(ahead, Math.max(1, room)))
        .forEach(from ->
            loop.send(
                relayOf(query.partition(), from),
                StoreApi.RELAY,
                new LogApi.ChangesQuery(query.partition(), from, query.to(), new int[0], true)));
  }

  /** Makes room for the cache of live copies. Slower nodes are still served, from fewer chunks. */
  void shrink() {
    isReplaying = false;
    trimTo(budget());
  }

  private long budget() {
    return isReplaying ? CacheBudget.relayDuringReplay(host) : CacheBudget.relayOnceLive(host);
  }

  private void load(Start start, LogApi.Place to) {
    Chunk chunk = new Chunk();
    chunks.put(start, chunk);
    fetches++;
    long began = host.nanoTime();
    log.fetch(
        new LogApi.ChangesQuery(start.partition(), start.from(), to, allShards, true),
        () -> host.nanoTime() - began < TIMEOUT.toNanos(),
        changes -> {
          fetches--;
          chunk.bytes =
              changes.headers().length
                  + changes.shards().stream().mapToLong(slice -> slice.length).sum();
          bytes += chunk.bytes;
          chunk.changes.complete(changes);
          trimTo(budget());
        },
        () -> {
          fetches--;
          chunks.remove(start);
          chunk.changes.cancel(false);
        });
  }

  private void trimTo(long budget) {
    for (Iterator<Chunk> oldest = chunks.values().iterator();
        bytes > budget && oldest.hasNext(); ) {
      Chunk chunk = oldest.next();
      if (chunk.changes.isDone()) {
        bytes -= chunk.bytes;
        oldest.remove();
      }
    }
  }
}
