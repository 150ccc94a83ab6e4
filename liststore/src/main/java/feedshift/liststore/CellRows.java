package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Followers, bodies or counters. A row that fits one of the {@link Chunks} lies in the {@link
 * NarrowRows}; a wider one has an array of chunks to itself.
 */
final class CellRows implements BaseTable {
  private static final byte[][] NO_CHUNKS = {};
  private static final int OVERHEAD_BYTES_PER_CHUNK = 32;

  private final Table.CellMerger merger;
  private final NarrowRows narrowRows;
  private final List<Long2ObjectOpenHashMap<byte[][]>> wideRows;
  private long bytes;

  private final ByteReader stored = new ByteReader();
  private final ByteReader storedValue = new ByteReader();
  private final ByteWriter sum = new ByteWriter();
  private ByteWriter merged = new ByteWriter();

  CellRows(Table.CellMerger merger, int buckets) {
    this.merger = merger;
    narrowRows = new NarrowRows(buckets);
    wideRows =
        Stream.generate(() -> new Long2ObjectOpenHashMap<byte[][]>(0)).limit(buckets).toList();
  }

  @Override
  public Runnable prepare(long row, FoldSource source) {
    byte[][] old = find(row, stored);
    if (old.length == 0) {
      merge(row, source, Long.MAX_VALUE);
      if (merged.size() <= Chunks.TARGET_BYTES) {
        return narrowRows.prepare(row, merged);
      }
    }
    List<byte[]> chunks = new ArrayList<>(old.length + 2);
    if (old.length == 0) {
      splitInto(chunks);
    } else {
      mergeWide(row, old, source, chunks);
    }
    bytes += (long) OVERHEAD_BYTES_PER_CHUNK * (chunks.size() - old.length);
    byte[][] wide = chunks.toArray(NO_CHUNKS);
    Runnable removal = narrowRows.prepareRemoval(row);
    return () -> {
      removal.run();
      wideRowsOf(row).put(row, wide);
    };
  }

  private Long2ObjectOpenHashMap<byte[][]> wideRowsOf(long row) {
    return wideRows.get(BaseTable.bucketOf(row, wideRows.size()));
  }

  @Override
  public void touch(long[] rows, int count) {
    narrowRows.touch(rows, count);
  }

  /** Rewrites only the chunks that get a cell. */
  private void mergeWide(long row, byte[][] old, FoldSource source, List<byte[]> out) {
    int taken = 0;
    while (source.isIn(row)) {
      int index = Chunks.indexOf(old, source.column());
      out.addAll(Arrays.asList(old).subList(taken, index));
      taken = index + 1;
      stored.wrap(old[index], 0, old[index].length);
      merge(row, source, taken < old.length ? Chunks.firstColumn(old[taken]) - 1 : Long.MAX_VALUE);
      bytes -= old[index].length;
      splitInto(out);
    }
    out.addAll(Arrays.asList(old).subList(taken, old.length));
  }

  private void splitInto(List<byte[]> chunks) {
    bytes += merged.size();
    Chunks.split(merged, chunks);
    if (merged.size() > 64 * Chunks.TARGET_BYTES) {
      merged = new ByteWriter(); // do not keep a star's whole row of scratch space
    }
  }

  /** Adds up the stored chunk and the source's cells through a column. */
  private void merge(long row, FoldSource source, long lastColumn) {
    merged.clear();
    for (; source.isIn(row) && source.column() <= lastColumn; source.advance()) {
      long column = source.column();
      int start = stored.position();
      while (stored.hasRemaining() && nextStoredColumn() < column) {
        stored.skip(Long.BYTES);
        stored.skip(stored.getSize());
      }
      merged.put(stored.array(), start, stored.position() - start).putLong(column);
      ByteReader value = source.value();
      if (stored.hasRemaining() && nextStoredColumn() == column) {
        stored.skip(Long.BYTES);
        int length = stored.getSize();
        merger.merge(
            storedValue.wrap(stored.array(), stored.skip(length), length), value, sum.clear());
        merged.putSized(sum.array(), 0, sum.size());
      } else {
        merged.putSized(value.array(), value.position(), value.remaining());
      }
    }
    merged.put(stored.array(), stored.position(), stored.remaining());
  }

  private long nextStoredColumn() {
    return Bytes.getLong(stored.array(), stored.position());
  }

  /** Returns a wide row's chunks, or else none, and points the reader at the narrow row. */
  private byte[][] find(long row, ByteReader narrow) {
    return narrowRows.read(row, narrow).hasRemaining()
        ? NO_CHUNKS
        : wideRowsOf(row).getOrDefault(row, NO_CHUNKS);
  }

  @Override
  public RowCursor cursor() {
    return new Cursor();
  }

  @Override
  public LongArrayList rows(int bucket) {
    LongArrayList rows = narrowRows.rows(bucket);
    rows.addAll(wideRows.get(bucket).keySet());
    return rows;
  }

  @Override
  public long bytes() {
    return bytes + narrowRows.bytes();
  }

  private final class Cursor implements RowCursor {
    private final ByteReader narrow = new ByteReader();
    private final ByteReader chunk = new ByteReader();
    private final ByteReader value = new ByteReader();
    private byte[][] chunks = NO_CHUNKS;
    private int nextChunk;
    private long row;
    private long column;
    private int valueStart;
    private int valueLength;

    @Override
    public void load(long row) {
      this.row = row;
      chunks = find(row, narrow);
      rewindTo(0);
    }

    private void rewindTo(int index) {
      chunk.wrap(narrow.array(), narrow.position(), narrow.remaining());
      nextChunk = index;
    }

    @Override
    public boolean seek(long toRow, long toColumn) {
      long least = toRow < row ? 0 : toColumn;
      rewindTo(Chunks.indexOf(chunks, toRow > row ? Long.MAX_VALUE : least));
      while (next()) {
        if (toRow <= row && column >= least) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean next() {
      if (!chunk.hasRemaining()) {
        if (nextChunk >= chunks.length) {
          return false;
        }
        chunk.wrap(chunks[nextChunk], 0, chunks[nextChunk].length);
        nextChunk++;
      }
      column = chunk.getLong();
      valueLength = chunk.getSize();
      valueStart = chunk.skip(valueLength);
      return true;
    }

    @Override
    public long row() {
      return row;
    }

    @Override
    public long column() {
      return column;
    }

    @Override
    public ByteReader value() {
      return value.wrap(chunk.array(), valueStart, valueLength);
    }
  }
}
