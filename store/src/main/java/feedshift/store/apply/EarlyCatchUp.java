package feedshift.store.apply;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.LogApi.Place;
import feedshift.runtime.Loop;
import feedshift.store.copies.CacheBudget;
import feedshift.store.copies.StoreNode;
import feedshift.store.fetch.ChangeSource;
import feedshift.store.pace.Throttle;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Fetches what the log gains while a backfill builds, and gives it to the catch-up that follows.
 * The log and the network are idle during the build, and the node's cores would be idle during that
 * fetch. It is only a cache in front of the log. See journal/idle-move.md. The node's loop owns it.
 */
final class EarlyCatchUp implements ChangeSource {
  /** One partition's chunks, each of which starts where the one before it ends. */
  private static final class Backlog {
    final ArrayDeque<Changes> chunks = new ArrayDeque<>();
    Place start;
    boolean isAsking;

    Backlog(Place start) {
      this.start = start;
    }

    Place end() {
      return chunks.isEmpty() ? start : chunks.getLast().reached();
    }
  }

  private final Loop loop;
  private final ChangeSource log;
  private final Throttle throttle;
  private final int[] shards;
  private final List<Backlog> partitions;
  private final long leastEvents;
  private final long askedBytes;
  private long spareBytes;
  private boolean isStopped;

  /**
   * Begins at the positions that the backfill reaches.
   *
   * @param chunkEvents about how many events the log puts in a chunk
   */
  EarlyCatchUp(
      StoreNode node,
      ChangeSource log,
      Throttle throttle,
      int[] shards,
      long[] positions,
      long chunkEvents) {
    loop = node.loop();
    this.log = log;
    this.throttle = throttle;
    this.shards = shards;
    partitions =
        IntStream.range(0, node.layout().partitions())
            .mapToObj(partition -> new Backlog(Place.of(positions, partition)))
            .toList();
    // Whole chunks end at the same places for every node, so the log derives each one only once.
    leastEvents = chunkEvents + chunkEvents / 2 + 1;
    askedBytes = CacheBudget.askedChunk(node.layout().sharding(), shards);
    spareBytes = CacheBudget.earlyCatchUp(node.host());
  }

  /** Asks for each partition's next chunk, if the cut holds all of it. */
  void follow(Cut newest) {
    for (int partition = 0; partition < partitions.size(); partition++) {
      Backlog backlog = partitions.get(partition);
      Place from = backlog.end();
      Place to = Place.of(newest.positions(), partition);
      long events = to.east() - from.east() + to.west() - from.west();
      if (!backlog.isAsking && spareBytes > 0 && to.holds(from) && events >= leastEvents) {
        backlog.isAsking = true;
        spareBytes -= askedBytes;
        log.fetch(
            new ChangesQuery(partition, from, to, shards, true).at(throttle.boundsForLog()),
            () -> !isStopped,
            changes -> keep(backlog, changes),
            () -> endAsking(backlog));
      }
    }
  }

  private void endAsking(Backlog backlog) {
    backlog.isAsking = false;
    spareBytes += askedBytes;
  }

  private void keep(Backlog backlog, Changes changes) {
    endAsking(backlog);
    if (!isStopped) {
      spareBytes -= changes.bytes();
      backlog.chunks.add(changes);
    }
  }

  /** Keeps no further chunks. */
  void stop() {
    isStopped = true;
  }

  @Override
  public void fetch(
      ChangesQuery query,
      BooleanSupplier isWanted,
      Consumer<Changes> onChanges,
      Runnable onGivenUp) {
    Backlog backlog = partitions.get(query.partition());
    Changes first = backlog.chunks.poll();
    // The builds of some shards may have been paused since.
    int[] places = Arrays.stream(query.shards()).map(IntList.of(shards)::indexOf).toArray();
    if (first == null
        || Arrays.stream(places).anyMatch(place -> place < 0)
        || !query.from().equals(backlog.start)
        || !query.to().holds(first.reached())
        || first.isDamaged()) {
      backlog.chunks.clear();
      log.fetch(query, isWanted, onChanges, onGivenUp);
      return;
    }
    backlog.start = first.reached();
    loop.execute(() -> onChanges.accept(partOf(first, places)));
  }

  /** It has no stops, since those lead to an older cut, and the next chunks are here already. */
  private static Changes partOf(Changes chunk, int[] places) {
    return new Changes(
        chunk.reached(),
        chunk.headers(),
        Arrays.stream(places).mapToObj(chunk.shards()::get).toList(),
        List.of(),
        chunk.replica(),
        chunk.pace(),
        chunk.ends());
  }
}
