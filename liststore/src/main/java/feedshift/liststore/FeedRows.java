package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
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
 *
 * <p>Most feeds are short and seldom change. Each of those is one cell in the {@link NarrowRows},
 * so that the garbage collector has no object to trace for it.
 */
final class FeedRows implements BaseTable {
  private static final int[] NO_ENTRIES = {0};
  private static final int MOST_NARROW_ENTRIES = 64;
  private static final int ARRAY_HEADER_BYTES = 16;

  private final Table.RowMerger merger;
  private final FeedOrder order;
  private final List<Long2ObjectOpenHashMap<int[]>> buckets;
  private final NarrowRows narrowRows;
  private long bytes;

  private final IntArrayList newestFirst = new IntArrayList();
  private final ByteReader cell = new ByteReader();
  private final ByteWriter narrowCell = new ByteWriter();
  private final Cursor stored = new Cursor();
  private final Cursor arriving = new Cursor();

  FeedRows(Table.RowMerger merger, FeedOrder order, int buckets) {
    this.merger = merger;
    this.order = order;
    narrowRows = new NarrowRows(buckets);
    this.buckets =
        Stream.generate(() -> new Long2ObjectOpenHashMap<int[]>(0)).limit(buckets).toList();
  }

  @Override
  public Runnable prepare(long row, FoldSource source) {
    newestFirst.clear();
    for (; source.isIn(row); source.advance()) {
      FeedCells.read(source.value(), newestFirst);
    }
    int[] old = bucket(row).getOrDefault(row, NO_ENTRIES);
    return old[0] > 0 ? prepareList(row, old) : prepareNarrow(row);
  }

  private Runnable prepareNarrow(long row) {
    ByteReader old = narrowRows.read(row, cell);
    if (old.hasRemaining() && !arePreceding(Bytes.getInt(old.array(), old.position()))) {
      mergeWithStored(row);
    } else {
      FeedCells.read(old, newestFirst);
    }
    if (newestFirst.size() > MOST_NARROW_ENTRIES) {
      Runnable removal = narrowRows.prepareRemoval(row);
      Runnable addition = prepareList(row, NO_ENTRIES);
      return () -> {
        removal.run();
        addition.run();
      };
    }
    narrowCell.clear();
    for (int i = 0; i < newestFirst.size(); i++) {
      narrowCell.putInt(newestFirst.getInt(i));
    }
    return narrowRows.prepare(row, narrowCell);
  }

  private Runnable prepareList(long row, int[] old) {
    int kept = old[0];
    if (kept > 0 && !arePreceding(old[kept])) {
      mergeWithStored(row);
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
        bucket(row).remove(row);
      } else if (!fits) {
        bucket(row).put(row, list);
      }
    };
  }

  /** Whether all the arriving entries come before this one in the feed. */
  private boolean arePreceding(int entry) {
    return order.compare(FeedCells.ordinal(newestFirst.topInt()), FeedCells.ordinal(entry)) < 0;
  }

  @Override
  public void touch(long[] rows, int count) {
    long sum = 0;
    int narrowCount = 0;
    long[] others = new long[count];
    for (int i = 0; i < count; i++) {
      int length = bucket(rows[i]).getOrDefault(rows[i], NO_ENTRIES).length;
      others[narrowCount] = rows[i];
      narrowCount += length == NO_ENTRIES.length ? 1 : 0;
    }
    for (int i = 0; i < count; i++) {
      int[] list = bucket(rows[i]).getOrDefault(rows[i], NO_ENTRIES);
      sum += list[list[0]];
    }
    Touches.keep(sum);
    narrowRows.touch(others, narrowCount);
  }

  /** Replaces the arriving entries with the whole feed. */
  private void mergeWithStored(long row) {
    int[] list = new int[newestFirst.size() + 1];
    list[0] = newestFirst.size();
    copyReversed(list, list[0]);
    stored.load(row);
    stored.next();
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
    narrowRows.addRowsTo(rows);
    buckets.forEach(bucket -> rows.addAll(bucket.keySet()));
    return rows.toLongArray();
  }

  @Override
  public long bytes() {
    return bytes + narrowRows.bytes();
  }

  /** Shows a feed as the cells that {@link FeedCells} describes. */
  private final class Cursor implements RowCursor, Table.RowPart {
    private final byte[] chunk = new byte[FeedCells.CHUNK * Integer.BYTES];
    private final ByteReader value = new ByteReader(chunk);
    private final ByteReader narrow = new ByteReader();
    private int[] list = NO_ENTRIES;
    private boolean isNarrow;
    private int size;
    private long row;
    private long column;

    @Override
    public void load(long row) {
      show(row, bucket(row).getOrDefault(row, NO_ENTRIES));
      if (size == 0) {
        size = narrowRows.read(row, narrow).remaining() / Integer.BYTES;
        isNarrow = true;
      }
    }

    Cursor show(long row, int[] list) {
      this.row = row;
      this.list = list;
      size = list[0];
      isNarrow = false;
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
      if (isNarrow) {
        return value.wrap(narrow.array(), narrow.position(), narrow.remaining());
      }
      int newest = size - (int) column * FeedCells.CHUNK;
      int count = Math.min(newest, FeedCells.CHUNK);
      for (int i = 0; i < count; i++) {
        Bytes.setInt(chunk, i * Integer.BYTES, list[newest - i]);
      }
      return value.wrap(chunk, 0, count * Integer.BYTES);
    }
  }
}
