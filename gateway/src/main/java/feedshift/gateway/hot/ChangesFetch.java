package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.FlowApi;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Sharding;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the content shards' changes between two cuts from the log. It asks for a partition's next
 * chunk only once the last has been taken, so it holds one for each partition at most.
 */
final class ChangesFetch {
  /** A part of one partition's changes, which starts at {@code from}. */
  record Chunk(int partition, Place from, Changes changes) {}

  /** Which replicas a gateway's fetches ask. */
  static final class Source {
    private static final Duration LIVE_TIMEOUT = Duration.ofMillis(500);
    private static final Duration REPLAY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY = Duration.ofMillis(20);
    private static final int MOST_DOUBLINGS = 4;

    /** The log's machines choose the pace, by the room that their requests leave. */
    private static final FlowApi.PaceBounds REPLAY_PACE = new FlowApi.PaceBounds(0, 1);

    private static final Duration RETURN_EVERY = Duration.ofSeconds(20);

    /** Store nodes ask this follower too, so it derives each cut's changes once for all. */
    private static final int USUAL_REPLICA = 1;

    private final Loop loop;
    private final Layout layout;
    private final Dc dc;
    private int[] replicas;

    Source(Loop loop, Layout layout, Dc dc) {
      this.loop = loop;
      this.layout = layout;
      this.dc = dc;
      replicas = usualReplicas();
      loop.every(RETURN_EVERY, () -> replicas = usualReplicas());
    }

    private int[] usualReplicas() {
      return IntStream.generate(() -> USUAL_REPLICA).limit(layout.partitions()).toArray();
    }
  }

  final Cut from;
  final Cut to;

  private final Source source;

  /** That of the serving store, for which the log derives each cut's changes anyway. */
  private final Sharding sharding;

  private final int[] shards;
  private final boolean isReplay;
  private final Runnable onChunk;
  private final ArrayDeque<Chunk> arrived = new ArrayDeque<>();
  private int openPartitions;
  private boolean isCancelled;

  /** A replay is paced, and runs on the log's background threads, so it yields to live work. */
  ChangesFetch(Source source, Cut from, Cut to, boolean isReplay, Runnable onChunk) {
    this.source = source;
    this.from = from;
    this.to = to;
    this.isReplay = isReplay;
    this.onChunk = onChunk;
    sharding = to.sharding(source.layout);
    shards = IntStream.range(0, sharding.count()).filter(sharding::holdsContent).toArray();
    openPartitions = source.layout.partitions();
    for (int partition = 0; partition < source.layout.partitions(); partition++) {
      goOn(partition, Place.of(from.positions(), partition));
    }
  }

  /** The next chunk that has arrived, if any. Those of one partition come in order. */
  @Nullable Chunk take() {
    Chunk chunk = arrived.poll();
    if (chunk != null) {
      goOn(chunk.partition, chunk.changes.reached());
    }
    return chunk;
  }

  /** Whether all chunks have been taken. */
  boolean isDone() {
    return openPartitions == 0;
  }

  void cancel() {
    isCancelled = true;
  }

  private void goOn(int partition, Place reached) {
    Place end = Place.of(to.positions(), partition);
    if (partition == 0 && !reached.equals(end)) feedshift.runtime.Trial.add("hotFetch", to.number() - from.number());
    if (reached.equals(end)) {
      openPartitions--;
    } else {
      FlowApi.PaceBounds pace = isReplay ? Source.REPLAY_PACE : null;
      ask(new ChangesQuery(partition, reached, end, shards, isReplay).at(pace).in(sharding), 0);
    }
  }

  private void ask(ChangesQuery query, int failures) {
    if (isCancelled) {
      return;
    }
    int partition = query.partition();
    int replica = source.replicas[partition];
    long patience = 1L << Math.min(failures / Layout.RAFT_REPLICAS, Source.MOST_DOUBLINGS);
    Runnable askAnother =
        () -> {
          source.replicas[partition] = (replica + 1) % Layout.RAFT_REPLICAS;
          source.loop.schedule(
              Source.RETRY.multipliedBy(failures == 0 ? 0 : patience),
              () -> ask(query, failures + 1));
        };
    source.loop.transfer(
        isReplay ? Loop.Lane.BULK : Loop.Lane.CALLS,
        source.layout.logReplicas(source.dc, partition)[replica],
        LogApi.CHANGES,
        query,
        (isReplay ? Source.REPLAY_TIMEOUT : Source.LIVE_TIMEOUT).multipliedBy(patience),
        Loop.Reply.of(
            changes -> {
              if (changes.isDamaged()) {
                askAnother.run();
              } else if (!isCancelled) {
                arrived.add(new Chunk(partition, query.from(), changes));
                onChunk.run();
              }
            },
            refusal -> {
              if (refusal.reason() == Refused.Reason.OVERLOADED) {
                // The replica is keeping its pace, which the leader should not make up for.
                source.loop.schedule(Source.RETRY, () -> ask(query, failures));
              } else {
                askAnother.run();
              }
            }));
  }
}
