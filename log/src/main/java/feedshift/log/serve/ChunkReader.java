package feedshift.log.serve;

import feedshift.core.api.LogApi.Changes;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.LogApi.Events;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StreamApi;
import feedshift.core.api.ViewApi;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.ErasedText;
import feedshift.core.event.Event;
import feedshift.core.event.EventView;
import feedshift.core.event.ImpliedDelete;
import feedshift.log.identity.IndexKeeper;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.Partition;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.RangeEvents;
import feedshift.views.directory.RangeSiblings;
import feedshift.views.optional.ViewChanges;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads as much of a committed range as one call can afford, in the form that its caller wants.
 * Safe on any thread that may wait for the disk.
 */
final class ChunkReader {
  private static final long CHUNK_BYTES = 4 << 20;
  private static final int NEXT_STOPS = 24;

  /** The directory's work for a chunk is about that of as many bytes of deletes. */
  private static final int CHUNK_BYTES_PER_WORK = 32;

  @FunctionalInterface
  private interface CountingVisitor {
    void visit(EventView event, Dc stream, long offset, boolean counts);
  }

  /** A {@link LogEntry.Shortcut}. It may take only events that have no text. */
  @FunctionalInterface
  private interface CountingShortcut {
    boolean takes(byte[] bytes, int at, int length, Dc stream, long offset, boolean counts);
  }

  private final Partition partition;
  private final LogReader reader;
  private final IndexKeeper indexKeeper;
  private final DirectoryKeeper directory;
  private final LostDeletes lostDeletes;
  private final BiFunction<Place, Place, Predicate<EventView>> deadTexts;
  final long chunkBytes;

  ChunkReader(
      Partition partition,
      LogReader reader,
      IndexKeeper indexKeeper,
      DirectoryKeeper directory,
      LostDeletes lostDeletes,
      BiFunction<Place, Place, Predicate<EventView>> deadTexts) {
    this.partition = partition;
    this.reader = reader;
    this.indexKeeper = indexKeeper;
    this.directory = directory;
    this.lostDeletes = lostDeletes;
    this.deadTexts = deadTexts;
    chunkBytes = Math.min(CHUNK_BYTES, partition.host().heapBytes() / 16);
  }

  /** After a chunk that its work has ended early, nobody can say where the next will end. */
  static List<Place> after(Place reached, List<Place> stops) {
    return reached.equals(stops.getFirst()) ? stops.subList(1, stops.size()) : List.of();
  }

  Changes pack(ChangesQuery query) {
    Place from = query.from();
    List<Place> stops = stops(from, query.to());
    Chunk<RangeEvents> chunk =
        chunk(
            query,
            stops.getFirst(),
            (siblings, once) -> new RangeEvents(siblings.byStream(), once),
            events -> events::addIfShort,
            // An implied delete raises no counter.
            events ->
                (event, stream, offset, counts) ->
                    events.add(event, stream, offset, counts && !ImpliedDelete.is(event)));
    Place to = chunk.to;
    return Changes.underived(
        to, chunk.writer.finish(), after(to, stops), partition.seat(), reader.endsOf(from, to));
  }

  @FunctionalInterface
  private interface NewWriter<W> {
    W open(RangeSiblings siblings, boolean sendsMarksOnce);
  }

  /** A writer that has had the events up to a place. */
  private record Chunk<W>(Place to, W writer) {}

  /** Gives a writer as much of a range as one call can afford. */
  private <W> Chunk<W> chunk(
      ChangesQuery query,
      Place stop,
      NewWriter<W> newWriter,
      Function<W, @Nullable CountingShortcut> copying,
      Function<W, CountingVisitor> adding) {
    Place from = query.from();
    RangeSiblings siblings = affordable(from, stop);
    Place to = siblings.to();
    boolean sendsMarksOnce = partition.layout().isAtLeast(ClusterVersion.V0_13_0);
    W writer = newWriter.open(siblings, sendsMarksOnce);
    CountingVisitor out = adding.apply(writer);
    UnaryOperator<EventView> form = formForStores(from, to);
    ChunkLimit limit = new ChunkLimit(from, orFirst(query.sharding()), chunkBytes);
    scan(
        from,
        to,
        sendsMarksOnce ? copying.apply(writer) : null,
        (event, stream, offset, counts) -> {
          if (sendsMarksOnce || limit.admits(event, stream, offset)) {
            out.visit(form.apply(event), stream, offset, counts);
          }
        });
    // What an event changes depends on where its range ends, so a shorter one starts anew.
    return sendsMarksOnce || limit.reached().equals(to)
        ? new Chunk<>(to, writer)
        : chunk(query, limit.reached(), newWriter, copying, adding);
  }

  private RangeSiblings affordable(Place from, Place stop) {
    return directory.read(
        stop, posts -> posts.siblingsWithin(from, stop, chunkBytes / CHUNK_BYTES_PER_WORK));
  }

  /** Where a replay's first chunk ends, and then the next few. */
  List<Place> stops(Place from, Place to) {
    List<Place> stops = new ArrayList<>();
    Place stop = from;
    do {
      stop = reader.stopAtChunkEnd(stop, to, chunkBytes);
      stops.add(stop);
    } while (stops.size() <= NEXT_STOPS && !stop.equals(to));
    return stops;
  }

  /** A query that names no sharding is about the first row store. */
  Sharding orFirst(@Nullable Sharding named) {
    return named == null ? partition.layout().sharding() : named;
  }

  ChangeCache.Derived derive(ChangesQuery query, @Nullable View view, Place stop) {
    Place from = query.from();
    Sharding sharding = orFirst(query.sharding());
    if (view != null) {
      RangeSiblings siblings = affordable(from, stop);
      Place to = siblings.to();
      UnaryOperator<EventView> form = formForStores(from, to);
      var edition = new ViewApi.Edition(view, query.viewKey());
      ViewChanges changes = new ViewChanges(edition, sharding, from, siblings);
      read(from, to, (event, stream, offset, _) -> changes.add(form.apply(event), stream, offset));
      return derived(from, to, changes.finish());
    }
    Chunk<ChangeWriter> chunk =
        chunk(
            query,
            stop,
            (siblings, once) ->
                new ChangeWriter(sharding, siblings.byStream(), from, siblings.to())
                    .sendingMarksOnce(once),
            _ -> null,
            writer -> writer::add);
    return derived(from, chunk.to, chunk.writer.finish(partition.host().heapBytes() / 128));
  }

  private UnaryOperator<EventView> formForStores(Place from, Place to) {
    Predicate<EventView> isDead = deadTexts.apply(from, to);
    return event -> isDead.test(event) ? ErasedText.shortest(event) : event;
  }

  private ChangeCache.Derived derived(Place from, Place to, ChangeSet changes) {
    partition.metrics().derivedEvents.inc(to.east() - from.east() + to.west() - from.west());
    return new ChangeCache.Derived(to, changes, reader.endsOf(from, to));
  }

  Events readEvents(Place from, Place to) {
    Place stop = reader.stopAtChunkEnd(from, to, chunkBytes);
    ByteWriter out = new ByteWriter();
    scan(
        from,
        stop,
        (event, stream, offset, counts) -> {
          if (counts) {
            out.putSized(event.array(), event.offset(), event.length());
          }
        });
    return new Events(stop, out.toArray(), new int[0]);
  }

  /** The steps double, so a short page reads little and a rare type needs few calls. */
  Events readStream(StreamApi.ReadQuery query) {
    StreamPage page = new StreamPage(query);
    Place to = query.range().to();
    for (long bytes = Math.max(1, chunkBytes / 64);
        bytes < chunkBytes && !page.isFull() && !page.reached().equals(to);
        bytes *= 2) {
      scan(page.reached(), reader.stopAfter(page.reached(), to, bytes), page::add);
    }
    return page.finish();
  }

  /** Visits a range's events. A pair of twins counts in the first range whose end holds either. */
  private void scan(Place from, Place to, CountingVisitor visitor) {
    scan(from, to, null, visitor);
  }

  private void scan(
      Place from, Place to, @Nullable CountingShortcut shortcut, CountingVisitor visitor) {
    Twins twins =
        new Twins(
            partition.home(),
            partition.mirroredPosition(to),
            indexKeeper.index().countedByTwins(from, to));
    read(
        from,
        to,
        shortcut == null
            ? LogEntry.Shortcut.NONE
            : (bytes, at, length, stream, offset, verdict) ->
                shortcut.takes(
                    bytes, at, length, stream, offset, twins.counts(stream, offset, verdict)),
        (event, stream, offset, verdict) ->
            visitor.visit(event, stream, offset, twins.counts(stream, offset, verdict)));
  }

  private record Twins(Dc home, long mirroredEnd, LongSet countedByTwins) {
    boolean counts(Dc stream, long offset, long verdict) {
      return stream == home
          ? verdict == LogEntry.FIRST || verdict >= mirroredEnd
          : verdict == LogEntry.FIRST
              && (countedByTwins.isEmpty() || !countedByTwins.contains(offset));
    }
  }

  /** Visits events that are about to leave this node. None may be erased and not deleted. */
  void read(Place from, Place to, LogEntry.Visitor visitor) {
    read(from, to, LogEntry.Shortcut.NONE, visitor);
  }

  private void read(Place from, Place to, LogEntry.Shortcut shortcut, LogEntry.Visitor visitor) {
    List<Event> implied = new ArrayList<>();
    reader.forEach(
        from,
        to,
        shortcut,
        (event, stream, offset, verdict) -> {
          if (event.isErased()) {
            implied.add(ImpliedDelete.of(event));
          }
          visitor.visit(event, stream, offset, verdict);
        });
    lostDeletes.requireSaved(implied);
  }
}
