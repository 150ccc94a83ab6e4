package feedshift.views.digest;

import feedshift.core.Event;
import feedshift.core.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import feedshift.views.feeds.Chunk;
import feedshift.views.feeds.FeedTables;
import feedshift.views.feeds.Markers;
import feedshift.views.feeds.RatingCell;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongToIntFunction;

/** Reads every stored byte of a shard's tables, and adds each row's hash to one of some sums. */
final class TableScan {
  static final int LEFT_OUT = -1;

  /** What a shared row holds: the sum of its entries' hashes, their number and its boundary. */
  private static final class SharedRow {
    long hash;
    long entries;
    long boundary;
  }

  private final Snapshot snapshot;
  private final Sums<?> sums;
  private final Pacer pacer;
  private final Long2ObjectMap<SharedRow> sharedRows = new Long2ObjectOpenHashMap<>();
  private final ByteReader cell = new ByteReader();
  private final Markers markers = new Markers();
  private final Chunk chunk = new Chunk();

  /** The last entry of the row so far. */
  private long lastTime;

  private long lastId;
  private long lastAuthor;

  TableScan(Snapshot snapshot, Sums<?> sums, Pacer pacer) {
    this.snapshot = snapshot;
    this.sums = sums;
    this.pacer = pacer;
    snapshot.scan(FeedTables.SHARED_POSTS, this::addShared, pacer);
  }

  /** Takes what gives each row its sum, or {@link #LEFT_OUT}. It may be asked again for a row. */
  void add(Table table, LongToIntFunction sumOfRow) {
    boolean isFeed = table.merger() instanceof Table.RowMerger;
    boolean isHome = table.equals(FeedTables.HOME);
    boolean isRatings = table.equals(FeedTables.RATINGS);
    CellSink sink =
        new CellSink() {
          private long lastRow = -1;
          private int sum;
          private long weight;

          @Override
          public void add(long row, long column, byte[] value, int offset, int length) {
            if (row != lastRow) {
              lastRow = row;
              sum = sumOfRow.applyAsInt(row);
              weight = Bytes.mix(~row) | 1;
              lastTime = Long.MAX_VALUE;
            }
            cell.wrap(value, offset, length);
            if (sum == LEFT_OUT || (isRatings && RatingCell.isZero(cell))) {
              return;
            }
            if (!isFeed) {
              sums.add(
                  sum, weight * Bytes.mix(column, Event.contentHash(value, offset, length)), 0);
            } else if (Chunk.count(cell) == 0) {
              addReferences(sum, weight);
            } else {
              sums.add(sum, weight * hashOfChunk(), isHome ? Chunk.count(cell) : 0);
            }
          }
        };
    snapshot.scan(table, sink, pacer);
  }

  private void addShared(long author, long column, byte[] value, int offset, int length) {
    SharedRow row = sharedRows.computeIfAbsent(author, _ -> new SharedRow());
    lastTime = column == 0 ? Long.MAX_VALUE : lastTime;
    if (Chunk.count(cell.wrap(value, offset, length)) == 0) {
      markers.clear().overlay(cell, 0);
      row.boundary = markers.boundary(0);
    } else {
      row.hash += hashOfChunk();
      row.entries += Chunk.count(cell);
    }
  }

  private void addReferences(int sum, long weight) {
    markers.clear().overlay(cell, 0);
    for (int i = 0; i < markers.size(); i++) {
      long boundary = markers.boundary(i);
      if (boundary == Markers.SHARED) {
        SharedRow shared = sharedRows.get(markers.author(i));
        // A reference to no row is a fault, and must not look like one to an empty row.
        sums.add(
            sum, weight * (shared == null ? 1 : shared.hash), shared == null ? 0 : shared.entries);
        boundary = shared == null ? 0 : shared.boundary;
      }
      if (boundary > 0) {
        sums.refer(sum, weight, new Sums.Reference(markers.author(i), boundary));
      }
    }
  }

  /** A sum is blind to order, so an entry that is out of order or left as a removal spoils it. */
  private long hashOfChunk() {
    long hash = 0;
    for (Chunk entry = chunk.open(cell); entry.next(); ) {
      boolean isInOrder =
          FeedKey.compare(lastTime, lastId, lastAuthor, entry.time, entry.id, entry.author) < 0;
      hash +=
          FeedKey.hash(entry.time, entry.id, entry.author)
              + (isInOrder && !entry.isRemoval ? 0 : 1);
      lastTime = entry.time;
      lastId = entry.id;
      lastAuthor = entry.author;
    }
    return hash;
  }
}
