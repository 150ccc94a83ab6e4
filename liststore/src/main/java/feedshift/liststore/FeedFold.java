package feedshift.liststore;

import feedshift.engine.CellSink;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import feedshift.views.feeds.Chunk;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RowSum;
import feedshift.views.feeds.RowWriter;
import feedshift.views.sort.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds a run's cells of a feed to the stored ones. It rewrites only the chunks that change, and new
 * entries gather in a small first chunk, so the usual post costs little however long the feed is.
 */
final class FeedFold {
  private static final int MOST_HEAD_ENTRIES = 16;

  /** A chunk with more entries is split when it changes, so that a split leaves no crumb behind. */
  private static final int NEARLY_FULL = 240;

  private static final int SPLIT_ENTRIES = 160;

  private final RowSum sum = new RowSum();
  private final RowWriter writer = new RowWriter();
  private final Markers noMarkers = new Markers();
  private final Chunk stored = new Chunk();
  private final Chunk first = new Chunk();
  private final ByteReader cell = new ByteReader();
  private final List<byte[]> result = new ArrayList<>();
  private final CellSink out =
      (_, _, value, offset, length) ->
          result.add(Arrays.copyOfRange(value, offset, offset + length));

  private boolean hasArrival;

  /** Takes all of the row's cells from the source. */
  byte[][] sum(byte[][] old, long row, FoldSource source) {
    result.clear();
    Arriving arriving = new Arriving(source, row);
    if (Chunk.count(arriving.value()) == 0) {
      sum.start(old.length == 0 ? List.of(arriving) : List.of(new Stored(old), arriving));
      sum.drainTo(writer.start(row, sum.markers().withoutResets(), out));
    } else if (old.length == 0) {
      do {
        ByteReader value = arriving.value();
        out.add(row, 0, value.array(), value.position(), value.remaining());
      } while (arriving.next());
    } else {
      int markers = count(old[0]) == 0 ? 1 : 0;
      keep(old, 0, markers);
      sum.start(
          markers == 0 ? List.of(arriving) : List.of(new Stored(Arrays.copyOf(old, 1)), arriving));
      mergeChunks(old, markers, row);
      absorbHead(markers, row);
    }
    return result.toArray(new byte[0][]);
  }

  private void mergeChunks(byte[][] old, int from, long row) {
    hasArrival = sum.next();
    writer.start(row, noMarkers, out);
    if (from == old.length || count(old[from]) > MOST_HEAD_ENTRIES) {
      writeArrivalsBefore(firstOf(old, from));
      writer.finish();
    }
    int next = from;
    while (hasArrival) {
      int changed =
          Search.gallop(
                  next + 1,
                  old.length,
                  index ->
                      Objects.requireNonNull(firstOf(old, index)).orderAgainst(sum.entry()) <= 0)
              - 1;
      keep(old, next, changed);
      next = changed + 1;
      writer.limitChunks(count(old[changed]) > NEARLY_FULL ? SPLIT_ENTRIES : Chunk.MOST_ENTRIES);
      mergeChunk(old[changed]);
      writeArrivalsBefore(firstOf(old, next));
      writer.finish();
    }
    keep(old, next, old.length);
  }

  private void mergeChunk(byte[] chunk) {
    for (open(chunk, stored); stored.next(); ) {
      writeArrivalsBefore(stored);
      if (!hasArrival || sum.entry().orderAgainst(stored) != 0) {
        writer.add(stored);
      } else if (sum.entry().isRemoval != stored.isRemoval) {
        hasArrival = sum.next();
      } else {
        throw new DamagedData("a feed entry was applied twice");
      }
    }
  }

  private void writeArrivalsBefore(@Nullable Chunk entry) {
    for (;
        hasArrival && (entry == null || sum.entry().orderAgainst(entry) < 0);
        hasArrival = sum.next()) {
      writer.add(sum.entry());
    }
  }

  /** Joins a first chunk that has outgrown its use with the next, if they fit in one. */
  private void absorbHead(int head, long row) {
    if (result.size() < head + 2
        || count(result.get(head)) <= MOST_HEAD_ENTRIES
        || count(result.get(head)) + count(result.get(head + 1)) > NEARLY_FULL) {
      return;
    }
    writer.start(row, noMarkers, out);
    for (int i = 0; i < 2; i++) {
      for (open(result.remove(head), stored); stored.next(); ) {
        writer.add(stored);
      }
    }
    writer.finish();
    result.add(head, result.removeLast());
  }

  private void keep(byte[][] cells, int from, int to) {
    for (int i = from; i < to; i++) {
      result.add(cells[i]);
    }
  }

  /** The first entry of a chunk, or null past the last. It is good until the next call. */
  private @Nullable Chunk firstOf(byte[][] cells, int index) {
    return index < cells.length && open(cells[index], first).next() ? first : null;
  }

  private Chunk open(byte[] chunk, Chunk reader) {
    return reader.open(cell.wrap(chunk, 0, chunk.length));
  }

  private int count(byte[] chunk) {
    return Chunk.count(cell.wrap(chunk, 0, chunk.length));
  }

  private static final class Stored implements Table.RowPart {
    private final byte[][] cells;
    private int column;

    Stored(byte[][] cells) {
      this.cells = cells;
    }

    @Override
    public ByteReader value() {
      return new ByteReader(cells[column]);
    }

    @Override
    public boolean next() {
      return ++column < cells.length;
    }
  }

  private record Arriving(FoldSource source, long row) implements Table.RowPart {
    @Override
    public ByteReader value() {
      return source.value();
    }

    @Override
    public boolean next() {
      source.advance();
      return source.isIn(row);
    }
  }
}
