package feedshift.store.fetch;

import feedshift.core.api.DcState;
import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StoreApi;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.store.copies.CacheBudget;
import feedshift.views.sort.Scratch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that this node relays. It fetches one, for all the circle's shards, as soon as any
 * node asks and it has the memory, and keeps it until all have taken their parts. When memory runs
 * short, the parts of nodes that trail become {@link SpilledParts}.
 *
 * <p>It takes on only chunks that its {@link OwnReplay} is about to reach. So a node that falls
 * behind passes its relaying on, which halves its work, and the quickest nodes relay the most.
 */
final class RelayedChunks {
  /** A caller hears after this long that the relay still waits for the log. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration TICK = Duration.ofMillis(100);

  /** Nothing is kept for a node that has not asked for this long. */
  private static final long KEPT_IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private record Request(
      int node, ChangesQuery query, long since, CompletableFuture<Changes> answer) {}

  /** What a node has last asked for, and when. */
  private static final class Taker {
    final Map<Integer, Place> placeByPartition = new HashMap<>();
    int[] shards = {};
    long askedAt;

    boolean mayStillAskFor(ChangesQuery query) {
      Place place = placeByPartition.get(query.partition());
      return place == null || query.from().holds(place);
    }
  }

  private static final class Chunk {
    final BitSet takersLeft = new BitSet();
    final List<Request> waiting = new ArrayList<>();
    @Nullable Changes changes;

    /** When the log was asked for it, or null while it waits for its turn. */
    @Nullable Long askedAt;
  }

  private final Host host;
  private final Loop loop;
  private final ChangeSource log;
  private final int[] shards;
  private final Supplier<Circle> circle;
  private final OwnReplay own;
  private final Map<ChunkStart, Chunk> chunks = new LinkedHashMap<>();
  private final Map<Integer, Taker> takers = new HashMap<>();

  /** The fetches that wait for memory. */
  private final ArrayDeque<Runnable> queued = new ArrayDeque<>();

  private int fetching;
  private long largestBytes;
  private @Nullable Supplier<SpilledParts> newSpill;
  private @Nullable SpilledParts spilled;
  private long bytes;
  private long usedAt;
  private boolean isInUse;

  /** {@code shards} are consecutive, and are those that the circle's nodes may ask for. */
  RelayedChunks(
      Host host,
      Loop loop,
      ChangeSource log,
      int[] shards,
      Supplier<Circle> circle,
      OwnReplay own,
      LongSupplier lineage) {
    this.host = host;
    this.loop = loop;
    this.log = log;
    this.shards = shards;
    this.circle = circle;
    this.own = own;
    host.serve(
        StoreApi.RELAY,
        (node, query) -> {
          if (query.shards().length == 0) {
            // A probe passes through the loop, or a relay whose loop hangs would be asked again.
            return CompletableFuture.supplyAsync(
                () -> new Changes(query.from(), new byte[0], List.of(), List.of(), 0), loop);
          }
          DcState.requireLineage(query.lineage(), lineage.getAsLong());
          Request request = new Request(node, query, host.nanoTime(), new CompletableFuture<>());
          loop.execute(() -> serve(request));
          return request.answer();
        });
    loop.execute(() -> loop.every(TICK, this::tick));
  }

  /** Says where the parts of trailing nodes go, and on which threads. */
  void spillTo(Scratch scratch, Executor threads) {
    newSpill = () -> new SpilledParts(loop, scratch, threads, CacheBudget.relay(host) / 2);
  }

  /** Whether another node replays, and has not been seen past this chunk. */
  boolean hasTakersFor(ChangesQuery query) {
    return takers.entrySet().stream()
        .anyMatch(taker -> taker.getKey() != host.node() && taker.getValue().mayStillAskFor(query));
  }

  /** Asks this node as the others do, for its own replay. */
  void ask(ChangesQuery query, Consumer<Changes> onChanges, Runnable otherwise) {
    Request request = new Request(host.node(), query, host.nanoTime(), new CompletableFuture<>());
    var _ =
        request
            .answer()
            .whenComplete((changes, refusal) ->
                loop.execute(refusal == null ? () -> onChanges.accept(changes) : otherwise));
    serve(request);
  }

  /** Whether the log has kept one of this node's own chunks waiting for long. */
  boolean waitsForLog() {
    long now = host.nanoTime();
    return chunks.values().stream()
        .anyMatch(chunk ->
            chunk.changes == null
                && chunk.askedAt != null
                && now - chunk.askedAt > PATIENCE.toNanos());
  }

  private void serve(Request request) {
    ChangesQuery query = request.query();
    if (!covers(query)) {
      refuse(request, Refused.Reason.NOT_READY, "the relay lacks these shards");
      return;
    }
    noteUse();
    Taker taker = takers.computeIfAbsent(request.node(), _ -> new Taker());
    taker.shards = query.shards();
    taker.askedAt = usedAt;
    taker.placeByPartition.put(query.partition(), query.from());
    ChunkStart start = ChunkStart.of(query);
    Chunk chunk = chunks.get(start);
    if (chunk != null && chunk.changes != null) {
      give(request, chunk, chunk.changes);
    } else if (chunk != null) {
      chunk.waiting.add(request);
    } else if (spilled == null
        || !spilled.take(start, request.node(), query.shards(), part -> answer(request, part))) {
      load(request);
    }
  }

  private void noteUse() {
    usedAt = host.nanoTime();
    isInUse = true;
  }

  private void load(Request request) {
    ChunkStart start = ChunkStart.of(request.query());
    boolean isAskedFirst = circle.get().relaysOf(request.query())[0] == host.node();
    OwnReplay.Ask ask = own.takeOn(start, isAskedFirst, waitsForLog());
    if (ask == null) {
      refuse(request, Refused.Reason.NOT_READY, "the relay does not take this range on");
      return;
    }
    Chunk chunk = new Chunk();
    Arrays.stream(circle.get().nodes()).forEach(chunk.takersLeft::set);
    chunk.waiting.add(request);
    chunks.put(start, chunk);
    queued.add(() -> fetch(start, chunk, ask));
    startQueued();
  }

  private void startQueued() {
    while (fetching < CacheBudget.relayedAtOnce(host, largestBytes) && !queued.isEmpty()) {
      fetching++;
      queued.remove().run();
    }
  }

  private void endFetch() {
    fetching--;
    loop.execute(this::startQueued);
  }

  private void fetch(ChunkStart start, Chunk chunk, OwnReplay.Ask ask) {
    chunk.askedAt = host.nanoTime();
    log.fetch(
        ask.query().forShards(shards),
        ask.isWanted(),
        changes -> {
          noteUse();
          chunk.changes = changes;
          bytes += changes.bytes();
          largestBytes = Math.max(largestBytes, changes.bytes());
          chunk.waiting.forEach(waiter -> give(waiter, chunk, changes));
          chunk.waiting.clear();
          trimTo(CacheBudget.relay(host));
          endFetch();
        },
        () -> {
          chunks.remove(start);
          chunk.waiting.forEach(waiter -> answer(waiter, null));
          endFetch();
        });
  }

  private void give(Request request, Chunk chunk, Changes whole) {
    // A tool has no number.
    if (request.node() >= 0) {
      chunk.takersLeft.clear(request.node());
    }
    if (chunk.takersLeft.isEmpty() && chunks.remove(ChunkStart.of(request.query()), chunk)) {
      bytes -= whole.bytes();
    }
    answer(request, partFor(request.query().shards(), whole));
  }

  private static void answer(Request request, @Nullable Changes part) {
    ChangesQuery query = request.query();
    if (part == null) {
      refuse(request, Refused.Reason.NOT_READY, "the relay lacks this range");
    } else if (!query.to().holds(part.reached())) {
      // This node may aim at a later cut than the caller.
      refuse(request, Refused.Reason.NOT_READY, "the relay has a longer range");
    } else {
      var stops = part.nextStops().stream().takeWhile(query.to()::holds).toList();
      request.answer().complete(part.followedBy(stops));
    }
  }

  private static boolean refuse(Request request, Refused.Reason reason, String why) {
    request.answer().completeExceptionally(new Refused(reason, why));
    return true;
  }

  /** The checksums stay the log node's, so that they cover this node's memory too. */
  private Changes partFor(int[] wanted, Changes whole) {
    int[] sums = whole.checksums();
    IntStream places = Arrays.stream(wanted).map(shard -> 1 + shard - shards[0]);
    return new Changes(
        whole.reached(),
        whole.headers(),
        Arrays.stream(wanted).mapToObj(shard -> whole.shards().get(shard - shards[0])).toList(),
        whole.nextStops(),
        whole.replica(),
        whole.pace(),
        whole.ends(),
        sums.length == 0
            ? sums
            : IntStream.concat(IntStream.of(0), places).map(place -> sums[place]).toArray(),
        List.of());
  }

  private boolean covers(ChangesQuery query) {
    return Arrays.stream(query.shards()).allMatch(shard -> Arrays.binarySearch(shards, shard) >= 0);
  }

  private void tick() {
    long now = host.nanoTime();
    for (Chunk chunk : chunks.values()) {
      chunk.waiting.removeIf(request ->
          request.node() != host.node()
              && now - request.since() > PATIENCE.toNanos()
              && refuse(request, Refused.Reason.OVERLOADED, "the relay waits for the log"));
    }
    takers.values().removeIf(taker -> now - taker.askedAt > KEPT_IDLE_NANOS);
    if (isInUse && now - usedAt > KEPT_IDLE_NANOS) {
      isInUse = false;
      trimTo(0);
      own.forget();
      dropSpilled();
    }
  }

  void dropSpilled() {
    if (spilled != null) {
      spilled.close();
      spilled = null;
    }
  }

  /** The oldest chunks are those that only trailing and absent nodes have yet to take. */
  private void trimTo(long budget) {
    for (Iterator<Map.Entry<ChunkStart, Chunk>> oldest = chunks.entrySet().iterator();
        bytes > budget && oldest.hasNext(); ) {
      Map.Entry<ChunkStart, Chunk> next = oldest.next();
      Changes whole = next.getValue().changes;
      if (whole != null) {
        next.getValue().takersLeft.stream().forEach(node -> spill(next.getKey(), node, whole));
        bytes -= whole.bytes();
        oldest.remove();
      }
    }
  }

  private void spill(ChunkStart start, int node, Changes whole) {
    Taker taker = takers.get(node);
    if (taker != null && newSpill != null) {
      spilled = spilled == null ? newSpill.get() : spilled;
      spilled.put(start, node, taker.shards, partFor(taker.shards, whole));
    }
  }
}
