package feedshift.store.fetch;

import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Layout;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.store.copies.CacheBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that this node relays. It fetches one, for all the circle's shards, when its own
 * replay gets there, and keeps it until the others have taken their parts or the room is needed.
 *
 * <p>A node that asks early waits for that, and few chunks are kept at a time. If this node falls
 * behind, it passes its chunks on to their substitutes, which halves its work. It does so only while
 * the other relays have room for what it has yet to take. Past that the others wait for it, since the
 * log would have to read those chunks again. A node that has waited in vain is not made to wait again
 * until the two are back in step.
 */
final class RelayedChunks {
  static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration TICK = Duration.ofMillis(100);

  /** Nodes in step reach a chunk within less than this of each other. */
  private static final long BEHIND_NANOS = Duration.ofMillis(200).toNanos();

  private static final long KEPT_IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private record Start(int partition, LogApi.Place from) {
    static Start of(ChangesQuery query) {
      return new Start(query.partition(), query.from());
    }
  }

  private record Request(
      int node, ChangesQuery query, long since, CompletableFuture<Changes> answer) {}

  private static final class Chunk {
    @Nullable Changes changes;
    int takersLeft;
    long askedAt;
  }

  private final Host host;
  private final ChangeSource log;
  private final int[] shards;
  private final Supplier<Circle> circle;
  private final LinkedHashMap<Start, Chunk> chunks = new LinkedHashMap<>();
  private final List<Request> waiting = new ArrayList<>();

  /** The chunks that it has left to their substitutes, and that its own replay has yet to reach. */
  private final Set<Start> passedOn = new HashSet<>();

  /** The chunks that it will load as their substitute, if their relays do not give them. */
  private final Set<Start> standingBy = new HashSet<>();

  /** For each partition, what this node's own replay has asked for last. */
  private final @Nullable ChangesQuery[] ownPlace;

  /** The pairs of a node and a partition for which a wait was in vain. */
  private final BitSet farAhead = new BitSet();

  private long bytes;
  private long largestChunkBytes;
  private long usedAt;
  private boolean hasTakers;

  /** {@code shards} are consecutive, and are those that the circle's nodes may ask for. */
  RelayedChunks(
      Host host, Loop loop, Layout layout, ChangeSource log, int[] shards, Supplier<Circle> circle, LongSupplier lineage) {
    this.circle = circle;
    this.host = host;
    this.log = log;
    this.shards = shards;
    ownPlace = new ChangesQuery[layout.partitions()];
    host.serve(
        StoreApi.RELAY,
        (node, query) -> {
          if (query.shards().length == 0) {
            return CompletableFuture.completedFuture(
                new Changes(query.from(), new byte[0], List.of(), List.of(), 0));
          }
          DcState.requireLineage(query.lineage(), lineage.getAsLong());
          Request request = new Request(node, query, host.nanoTime(), new CompletableFuture<>());
          loop.execute(() -> {
            usedAt = host.nanoTime();
            hasTakers = true;
            if (!settle(request)) {
              waiting.add(request);
            }
          });
          return request.answer();
        });
    loop.execute(() -> loop.every(TICK, this::tick));
  }

  /** Notes how far this node's own replay is. */
  void reached(ChangesQuery query) {
    ownPlace[query.partition()] = query;
    passedOn.removeIf(it -> it.partition() == query.partition() && query.from().holds(it.from()));
    waiting.removeIf(
        request -> request.query().partition() == query.partition() && settle(request));
  }

  /** Whether another node has lately asked for a chunk. */
  boolean hasTakers() {
    return hasTakers;
  }

  /** Whether the others were sent to the chunk's substitute. Ask before {@link #reached}. */
  boolean hasPassedOn(ChangesQuery query) {
    return passedOn.contains(Start.of(query));
  }

  /** Has requests for a chunk wait, until this node knows whether it must load it. */
  void standBy(ChangesQuery query) {
    standingBy.add(Start.of(query));
  }

  void standDown(ChangesQuery query) {
    standingBy.remove(Start.of(query));
    settleAllFor(Start.of(query));
  }

  private void settleAllFor(Start start) {
    waiting.removeIf(request -> Start.of(request.query()).equals(start) && settle(request));
  }

  /** Fetches a chunk for this node's own replay, and for the rest of the circle. */
  void load(
      ChangesQuery query,
      BooleanSupplier isWanted,
      Consumer<Changes> onChanges,
      Runnable otherwise) {
    Start start = Start.of(query);
    int takers = circle.get().nodes().length - 1;
    if (takers == 0 || !covers(query) || chunks.containsKey(start)) {
      otherwise.run();
      return;
    }
    Chunk chunk = new Chunk();
    chunk.takersLeft = takers;
    chunk.askedAt = host.nanoTime();
    chunks.put(start, chunk);
    log.fetch(
        query.forShards(shards),
        isWanted,
        changes -> {
          usedAt = host.nanoTime();
          chunk.changes = changes;
          bytes += changes.bytes();
          largestChunkBytes = Math.max(largestChunkBytes, changes.bytes());
          settleAllFor(start);
          trimTo(CacheBudget.relay(host));
          onChanges.accept(partFor(query, changes));
        },
        () -> {
          chunks.remove(start);
          otherwise.run();
        });
  }

  /** Whether the log has kept one of this node's own chunks waiting for long. */
  boolean waitsForLog() {
    long now = host.nanoTime();
    return chunks.values().stream()
        .anyMatch(chunk -> chunk.changes == null && now - chunk.askedAt > PATIENCE.toNanos());
  }

  /** Answers or refuses a request. False if it is to wait. */
  private boolean settle(Request request) {
    ChangesQuery query = request.query();
    Chunk chunk = covers(query) ? chunks.get(Start.of(query)) : null;
    int pair = Math.max(0, request.node()) * ownPlace.length + query.partition();
    boolean isOverdue = host.nanoTime() - request.since() > PATIENCE.toNanos();
    if (chunk == null && covers(query) && passesOn(request)) {
      return refuse(request, Refused.Reason.NOT_READY, "the relay is behind");
    }
    if (chunk == null) {
      if (isOverdue) {
        farAhead.set(pair);
      }
      boolean mayCome = isToCome(query) || standingBy.contains(Start.of(query));
      return (farAhead.get(pair) || !covers(query) || !mayCome)
          && refuse(request, Refused.Reason.NOT_READY, "the relay lacks this range");
    }
    Changes changes = chunk.changes;
    if (changes == null) {
      return isOverdue && refuse(request, Refused.Reason.OVERLOADED, "the relay waits for the log");
    }
    farAhead.clear(pair);
    if (--chunk.takersLeft == 0) {
      chunks.remove(Start.of(query));
      bytes -= changes.bytes();
    }
    // This node may aim at a later cut than the caller.
    if (!query.to().holds(changes.reached())) {
      return refuse(request, Refused.Reason.NOT_READY, "the relay has a longer range");
    }
    request.answer().complete(partFor(query, changes));
    return true;
  }

  /** Whether a chunk that it has not loaded is left to its substitute, for all who ask. */
  private boolean passesOn(Request request) {
    ChangesQuery query = request.query();
    if (circle.get().relayOf(query) != host.node()
        || circle.get().substituteFor(query) == Circle.NOBODY) {
      return false;
    }
    boolean isBehind = !passedOn.isEmpty() || host.nanoTime() - request.since() > BEHIND_NANOS;
    // Each other relay keeps about as many chunks for this node as it has passed on.
    boolean hasRoom = (passedOn.size() + 1) * largestChunkBytes <= CacheBudget.relay(host) / 3;
    if (isBehind && hasRoom && largestChunkBytes > 0 && isToCome(query)) {
      passedOn.add(Start.of(query));
    }
    return hasPassedOn(query);
  }

  private boolean isToCome(ChangesQuery query) {
    ChangesQuery own = ownPlace[query.partition()];
    return own != null
        && !own.from().holds(query.from())
        && own.to().holds(query.from())
        && !own.to().equals(query.from());
  }

  private static boolean refuse(Request request, Refused.Reason reason, String why) {
    request.answer().completeExceptionally(new Refused(reason, why));
    return true;
  }

  /** The checksums stay the log node's, so that they cover this node's memory too. */
  private Changes partFor(ChangesQuery query, Changes whole) {
    int[] sums = whole.checksums();
    IntStream places = Arrays.stream(query.shards()).map(shard -> 1 + shard - shards[0]);
    return new Changes(
        whole.reached(),
        whole.headers(),
        Arrays.stream(query.shards())
            .mapToObj(shard -> whole.shards().get(shard - shards[0]))
            .toList(),
        whole.nextStops().stream().takeWhile(query.to()::holds).toList(),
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
    waiting.removeIf(this::settle);
    if (host.nanoTime() - usedAt > KEPT_IDLE_NANOS) {
      trimTo(0);
      farAhead.clear();
      passedOn.clear();
      hasTakers = false;
    }
  }

  /** The oldest chunks are those that only absent nodes have yet to take. */
  private void trimTo(long budget) {
    for (Iterator<Chunk> oldest = chunks.values().iterator();
        bytes > budget && oldest.hasNext(); ) {
      Changes changes = oldest.next().changes;
      if (changes != null) {
        bytes -= changes.bytes();
        oldest.remove();
      }
    }
  }
}
