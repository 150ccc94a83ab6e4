package feedshift.store.erase;

import feedshift.core.api.Positions;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.SmallFile;
import feedshift.store.apply.Advancer;
import feedshift.store.copies.Copies;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties the row copies of a move that stays paused until their texts are due. They cannot learn
 * which of their posts are deleted, and the log builds them again. It runs on the node's loop.
 */
public final class PausedCopies {
  private static final Logger LOG = LoggerFactory.getLogger(PausedCopies.class);
  private static final Duration LONGEST_LAG = Duration.ofDays(7);

  /** A short pause of a slow move costs none of its work. */
  private static final Duration SHORT_PAUSE = Duration.ofHours(6);

  /** Since when some copy has lacked deletes that may be erased, in Unix milliseconds, or 0. */
  public record Lag(long since) {}

  private final StoreNode node;
  private final Copies copies;
  private final Advancer advancer;
  private final IntPredicate isPaused;
  private final SmallFile<Lag> file;
  private final Map<ShardReplica, Long> pausedSince = new LinkedHashMap<>();

  /** {@code isPaused} says whether the operator has paused a shard. */
  public PausedCopies(StoreNode node, Copies copies, Advancer advancer, IntPredicate isPaused) {
    this.advancer = advancer;
    this.node = node;
    this.copies = copies;
    this.isPaused = isPaused;
    file = new SmallFile<>(node.host().disk(), "lagging-since", 1, Codec.of(Lag.class));
  }

  boolean includes(ShardReplica copy) {
    return isPaused.test(copy.shard) && advancer.isPaused(copy);
  }

  void emptyIfDue(long[] horizon) {
    long now = node.host().wallMillis();
    List<ShardReplica> lagging =
        copies.all().stream().filter(copy -> !Positions.hold(copy.positions, horizon)).toList();
    List<ShardReplica> paused = lagging.stream().filter(this::includes).toList();
    pausedSince.keySet().retainAll(paused);
    paused.forEach(copy -> pausedSince.putIfAbsent(copy, now));
    List<ShardReplica> stopped =
        pausedSince.entrySet().stream()
            .filter(it -> now - it.getValue() >= SHORT_PAUSE.toMillis())
            .map(Map.Entry::getKey)
            .toList();
    node.loop()
        .offload(
            node.host().diskReaders(),
            () -> noteLag(!lagging.isEmpty(), now),
            millis -> {
              if (millis >= LONGEST_LAG.toMillis()) {
                stopped.stream()
                    .filter(copy -> !copy.isClosed() && includes(copy))
                    .forEach(this::empty);
              }
            },
            failure ->
                LOG.warn("The lag of the row copies is not noted: {}", failure.getMessage()));
  }

  /** Returns how long it has lasted. It waits for the disk. */
  private synchronized long noteLag(boolean isLagging, long now) {
    long since = laggingSince();
    if (isLagging == (since == 0)) {
      file.replaceDurably(new Lag(isLagging ? now : 0));
    }
    return isLagging && since != 0 ? now - since : 0;
  }

  private long laggingSince() {
    try {
      Lag lag = file.read();
      return lag == null ? 0 : lag.since();
    } catch (DamagedData _) {
      return 0;
    }
  }

  private void empty(ShardReplica copy) {
    try {
      if (advancer.startAnew(copy)) {
        LOG.warn(
            "shard {} will be replayed from the start, since its paused copy may hold texts that were deleted a week ago",
            copy.shard);
      }
    } catch (UncheckedIOException e) {
      LOG.warn("shard {} cannot be opened again yet: {}", copy.shard, e.getMessage());
    }
  }
}
