package feedshift.log.partition;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archived;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One partition, as this node sees it.
 *
 * @param seat the one of its three that this node holds, or is about to take
 * @param upkeep the node's thread for jobs that take minutes, so that no shared thread is held up
 */
public record Partition(
    Host host,
    Layout layout,
    int number,
    int seat,
    Dc home,
    LogMetrics metrics,
    Loop upkeep,
    @Nullable Archive archive) {
  /** The partitions of which a node has a replica, in order. */
  public static int[] heldBy(Host host, Layout layout) {
    Dc home = layout.node(host.node()).dc();
    return IntStream.range(0, layout.partitions())
        .filter(number ->
            Arrays.stream(layout.logReplicas(home, number)).anyMatch(node -> node == host.node()))
        .toArray();
  }

  /** False while the replica is a learner, and once it has given its seat away. */
  public boolean isSeated() {
    return layout.logReplicas(home, number)[seat] == host.node();
  }

  /** Its folder on the node's disk, and in the archive. */
  public String folderName() {
    return folderName(number);
  }

  public static String folderName(int number) {
    return "log-" + number;
  }

  public Dc remote() {
    return home.other();
  }

  public long homePosition(Place place) {
    return place.position(home);
  }

  public long mirroredPosition(Place place) {
    return place.position(remote());
  }

  /** This replica's part of one {@code divisor}th of the heap, which the node's replicas share. */
  public long heapShare(int divisor) {
    return share(host.heapBytes() / divisor);
  }

  /** This replica's part of something that the node's replicas share. */
  public long share(long whole) {
    // While seats move, a node may have more than the average.
    long own =
        layout.config().logPlans().isEmpty() ? 0 : layout.logPartitionsOf(host.node()).count();
    return whole / Math.max(own, layout.replicasPerLogNode(home));
  }

  /** Reads the log or the old identities on these threads, or on the archive's if it needs them. */
  public <T> CompletableFuture<T> read(Executor usual, Supplier<T> read) {
    return readOn(usual, threads -> CompletableFuture.supplyAsync(read, threads));
  }

  /** The same for a read that starts itself on the threads that it is given. */
  public <T> CompletableFuture<T> readOn(
      Executor usual, Function<Executor, CompletableFuture<T>> read) {
    if (archive == null) {
      return read.apply(usual);
    }
    return archive
        .retrying(usual, read)
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                Archived.isCauseOf(failure)
                    ? new Refused(Refused.Reason.NOT_READY, "too many reads wait for the archive")
                    : failure));
  }
}
