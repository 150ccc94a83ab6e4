package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Checksums;
import feedshift.core.api.LogApi.ChecksumsQuery;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a hot set holds the log's events, by the log's checksums. Disks that were put back
 * can have other events at the very same positions. Use it on the set's loop.
 */
final class LogCheck {
  private static final Duration TIMEOUT = Duration.ofMillis(200);
  private static final Duration RETRY = Duration.ofMillis(20);

  /** A log that still has no answer is down or short. */
  private static final int MOST_ATTEMPTS = 30;

  private final Loop loop;
  private final Layout layout;
  private final Dc dc;

  /** How far each stream's changes were taken. */
  private final long[] positions;

  /** The log's checksum at each of those positions, or 0 if it is not known. */
  private final long[] checksums;

  LogCheck(Loop loop, Layout layout, Dc dc, Cut first) {
    this.loop = loop;
    this.layout = layout;
    this.dc = dc;
    positions = first.positions().clone();
    checksums = new long[positions.length];
    if (first.events() > 0) {
      for (int partition = 0; partition < layout.partitions(); partition++) {
        learn(partition);
      }
    }
  }

  /** Whether the chunk goes on from the very events that the set has, and not from others. */
  boolean take(ChangesFetch.Chunk chunk) {
    LogApi.Ends ends = chunk.changes().ends();
    Place reached = chunk.changes().reached();
    for (Dc home : Dc.values()) {
      int stream = layout.stream(home, chunk.partition());
      if (reached.position(home) != chunk.from().position(home)) {
        if (ends != null && differ(checksums[stream], ends.from().of(home))) {
          return false;
        }
        positions[stream] = reached.position(home);
        checksums[stream] = ends == null ? 0 : ends.reached().of(home);
      }
    }
    return true;
  }

  /**
   * Says whether the log holds other events in a partition, or has failed to show that it does not.
   */
  void compare(int partition, Consumer<Boolean> onVerdict) {
    long east = checksums[layout.stream(Dc.EAST, partition)];
    long west = checksums[layout.stream(Dc.WEST, partition)];
    ask(
        new ChecksumsQuery(partition, Place.of(positions, partition)),
        0,
        found ->
            onVerdict.accept(
                found == null || differ(east, found.east()) || differ(west, found.west())));
  }

  /** A stream that gets no further event would otherwise never have a checksum. */
  private void learn(int partition) {
    Place place = Place.of(positions, partition);
    ask(
        new ChecksumsQuery(partition, place),
        0,
        found -> {
          for (Dc home : Dc.values()) {
            int stream = layout.stream(home, partition);
            if (found != null && positions[stream] == place.position(home)) {
              checksums[stream] = found.of(home);
            }
          }
        });
  }

  private void ask(ChecksumsQuery query, int attempt, Consumer<@Nullable Checksums> onEnd) {
    if (attempt == MOST_ATTEMPTS) {
      onEnd.accept(null);
      return;
    }
    loop.call(
        layout.logReplicas(dc, query.partition())[attempt % Layout.RAFT_REPLICAS],
        LogApi.CHECKSUMS,
        query,
        TIMEOUT,
        onEnd,
        _ ->
            loop.schedule(
                attempt + 1 < Layout.RAFT_REPLICAS ? Duration.ZERO : RETRY,
                () -> ask(query, attempt + 1, onEnd)));
  }

  private static boolean differ(long one, long other) {
    return one != 0 && other != 0 && one != other;
  }
}
