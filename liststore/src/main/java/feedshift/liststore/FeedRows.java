package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.views.FeedCells;
import feedshift.views.FeedOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Feeds as lists. Element 0 of a list is its size, and the entries follow oldest first with room to
 * spare, so the usual insert is an append. Any other change makes a new list.
 */
final class FeedRows implements BaseTable {
  private static final int[] NO_ENTRIES = {0};
  private static final int ARRAY_HEADER_BYTES = 16;

  private final Table.RowMerger merger;
  private final FeedOrder order;
  private final List<Long2ObjectOpenHashMap<int[]>> buckets;
  private long bytes;

  /** Keeps the compiler from dropping the reads of {@link #touch}. */
  int touched;

  private final IntArrayList newestFirst = new IntArrayList();
  private final ByteReader cell = new ByteReader();
  private final Cursor stored = new Cursor();
  private final Cursor arriving = new Cursor();

  FeedRows(Table.RowMerger merger, FeedOrder order, int buckets) {
    this.merger = merger;
    this.order = order;
    this.buckets =
        Stream.generate(() -> new Long2ObjectOpenHashMap<int[]>(0)).limit(buckets).toList();
  }

  @Override
  public Runnable prepare(long row, FoldSource source) {
    newestFirst.clear();
    for (; source.isIn(row); source.advance()) {
      FeedCells.read(source.value(), newestFirst);
    }
    Long2ObjectOpenHashMap<int[]> bucket = bucket(row);
    int[] old = bucket.getOrDefault(row, NO_ENTRIES);
    int kept = old[0];
    if (kept > 0
        && order.compare(FeedCells.ordinal(newestFirst.topInt()), FeedCells.ordinal(old[kept]))
            >= 0) {
      mergeWith(row, old);
      kept = 0;
    }
    int size = kept + newestFirst.size();
    boolean fits = kept > 0 && size < old.length;
    int[] list =
        fits ? old : Arrays.copyOf(kept > 0 ? old : NO_ENTRIES, (size + size / 8 + 3) & ~1);
    copyReversed(list, size);
    bytes += (size == 0 ? 0 : bytesOf(list)) - (old[0] == 0 ? 0 : bytesOf(old));
    return () -> {
      list[0] = size;
      if (size == 0) {
        bucket.remove(row);
      } else if (!fits) {
        bucket.put(row, list);
      }
    };
  }

  @Override
  public void touch(long[] rows, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += bucket(rows[i]).getOrDefault(rows[i], NO_ENTRIES).length;
    }
    for (int i = 0; i < count; i++) {
      int[] list = bucket(rows[i]).getOrDefault(rows[i], NO_ENTRIES);
      sum += list[list[0]];
    }
    touched = sum;
  }

  /** Replaces the arriving entries with the whole feed. */
  private void mergeWith(long row, int[] old) {
    int[] list = new int[newestFirst.size() + 1];
    list[0] = newestFirst.size();
    copyReversed(list, list[0]);
    stored.show(row, old).next();
    arriving.show(row, list).next();
    newestFirst.clear();
    merger.merge(
        row,
        List.of(stored, arriving),
        (_, _, value, offset, length) ->
            FeedCells.read(cell.wrap(value, offset, length), newestFirst));
  }

  private void copyReversed(int[] list, int last) {
    int[] entries = newestFirst.elements();
    for (int i = 0; i < newestFirst.size(); i++) {
      list[last - i] = entries[i];
    }
  }

  private static long bytesOf(int[] list) {
    return INDEX_BYTES_PER_ROW + ARRAY_HEADER_BYTES + (long) Integer.BYTES * list.length;
  }

  private Long2ObjectOpenHashMap<int[]> bucket(long row) {
    return buckets.get(BaseTable.bucketOf(row, buckets.size()));
  }

  @Override
  public RowCursor cursor() {
    return new Cursor();
  }

  @Override
  public long[] rows() {
    LongArrayList rows = new LongArrayList(buckets.stream().mapToInt(Map::size).sum());
    buckets.forEach(bucket -> rows.addAll(bucket.keySet()));
    return rows.toLongArray();
  }

  @Override
  public long bytes() {
    return bytes;
  }

  /** Shows a list as the cells that {@link FeedCells} describes. */
  private final class Cursor implements RowCursor, Table.RowPart {
    private final byte[] chunk = new byte[FeedCells.CHUNK * Integer.BYTES];
    private final ByteReader value = new ByteReader(chunk);
    private int[] list = NO_ENTRIES;
    private int size;
    private long row;
    private long column;

    @Override
    public void load(long row) {
      show(row, bucket(row).getOrDefault(row, NO_ENTRIES));
    }

    Cursor show(long row, int[] list) {
      this.row = row;
      this.list = list;
      size = list[0];
      column = -1;
      return this;
    }

    @Override
    public boolean seek(long toRow, long toColumn) {
      int cells = Math.ceilDiv(size, FeedCells.CHUNK);
      column = toRow < row ? 0 : toRow == row ? Math.min(toColumn, cells) : cells;
      return column < cells;
    }

    @Override
    public boolean next() {
      return seek(row, column + 1);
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
      int newest = size - (int) column * FeedCells.CHUNK;
      int count = Math.min(newest, FeedCells.CHUNK);
      for (int i = 0; i < count; i++) {
        Bytes.setInt(chunk, i * Integer.BYTES, list[newest - i]);
      }
      return value.wrap(chunk, 0, count * Integer.BYTES);
    }
  }
}
