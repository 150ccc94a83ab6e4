package feedshift.liststore;

import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Feeds as lists of cells, in the form that {@link Chunk} describes. Most feeds are short and
 * seldom change. Each of those lies in the {@link NarrowRows} as its sized cells, so that the
 * garbage collector has no object to trace for it. A longer one has an array of cells to itself.
 */
final class FeedRows implements BaseTable {
  private static final byte[][] NO_CELLS = {};
  private static final int MOST_NARROW_BYTES = 512;
  private static final int OVERHEAD_BYTES_PER_CELL = 28;

  private final NarrowRows narrowRows;
  private final List<Long2ObjectOpenHashMap<byte[][]>> wideRows;
  private long bytes;

  private final FeedFold fold = new FeedFold();
  private final Cursor stored = new Cursor();
  private final ByteWriter narrow = new ByteWriter();

  FeedRows(int buckets) {
    narrowRows = new NarrowRows(buckets);
    wideRows =
        Stream.generate(() -> new Long2ObjectOpenHashMap<byte[][]>(0)).limit(buckets).toList();
  }

  @Override
  public Runnable prepare(long row, FoldSource source) {
    stored.load(row);
    byte[][] oldWide = stored.isNarrow ? NO_CELLS : stored.cells;
    byte[][] cells = fold.sum(stored.cells, row, source);
    long size = bytesOf(cells);
    boolean isNarrow = size - (long) OVERHEAD_BYTES_PER_CELL * cells.length <= MOST_NARROW_BYTES;
    bytes += (isNarrow ? 0 : size) - bytesOf(oldWide);
    narrow.clear();
    for (int i = 0; isNarrow && i < cells.length; i++) {
      narrow.putSized(cells[i]);
    }
    Runnable putNarrow =
        narrow.size() > 0 || stored.isNarrow ? narrowRows.prepare(row, narrow) : () -> {};
    return () -> {
      putNarrow.run();
      if (!isNarrow) {
        wideRowsOf(row).put(row, cells);
      } else if (oldWide.length > 0) {
        wideRowsOf(row).remove(row);
      }
    };
  }

  private static long bytesOf(byte[][] cells) {
    long sum = 0;
    for (byte[] cell : cells) {
      sum += OVERHEAD_BYTES_PER_CELL + cell.length;
    }
    return sum;
  }

  private Long2ObjectOpenHashMap<byte[][]> wideRowsOf(long row) {
    return wideRows.get(BaseTable.bucketOf(row, wideRows.size()));
  }

  @Override
  public void touch(long[] rows, int count) {
    long sum = 0;
    byte[][][] found = new byte[count][][];
    for (int i = 0; i < count; i++) {
      found[i] = wideRowsOf(rows[i]).getOrDefault(rows[i], NO_CELLS);
    }
    int narrowCount = 0;
    long[] others = new long[count];
    for (int i = 0; i < count; i++) {
      others[narrowCount] = rows[i];
      narrowCount += found[i].length == 0 ? 1 : 0;
    }
    for (byte[][] cells : found) {
      for (int i = 0; i < Math.min(cells.length, 3); i++) {
        sum += cells[i][0];
      }
    }
    Touches.keep(sum);
    narrowRows.touch(others, narrowCount);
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
    private final ByteReader value = new ByteReader();
    byte[][] cells = NO_CELLS;
    boolean isNarrow;
    private long row;
    private int column;

    @Override
    public void load(long row) {
      this.row = row;
      column = -1;
      cells = wideRowsOf(row).getOrDefault(row, NO_CELLS);
      isNarrow = cells.length == 0 && narrowRows.read(row, value).hasRemaining();
      while (isNarrow && value.hasRemaining()) {
        cells = Arrays.copyOf(cells, cells.length + 1);
        cells[cells.length - 1] = value.getSized();
      }
    }

    @Override
    public boolean seek(long toRow, long toColumn) {
      column =
          toRow < row ? 0 : toRow == row ? (int) Math.min(toColumn, cells.length) : cells.length;
      return column < cells.length;
    }

    @Override
    public boolean next() {
      return seek(row, column + 1L);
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
      return value.wrap(cells[column], 0, cells[column].length);
    }
  }
}
