package feedshift.views;

import feedshift.core.Event;
import feedshift.core.FeedKind;
import feedshift.core.StoreApi;
import feedshift.engine.CellSink;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * A summary of a shard's logical content that is equal on every right copy, whatever its store,
 * runs and ordinals. Rows are hashed in order within, and summed into buckets in any order.
 *
 * @param buckets {@link #BUCKETS_PER_TABLE} sums for each table
 * @param entries how many entries the home feeds hold
 */
public record Digest(long[] buckets, long entries) {
  private static final int BUCKETS_PER_TABLE = 32;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  public static Digest of(ShardReader reader, Snapshot snapshot, Pacer pacer) {
    List<Table> tables = reader.tables().all();
    long[] buckets = new long[tables.size() * BUCKETS_PER_TABLE];
    long entries = 0;
    for (Table table : tables) {
      long count =
          hashRows(
              reader, snapshot, table, pacer, (row, hash) -> buckets[bucketOf(table, row)] += hash);
      entries += table.equals(reader.tables().feed(FeedKind.HOME)) ? count : 0;
    }
    return new Digest(buckets, entries);
  }

  /** The rows behind one bucket, for naming the keys on which two copies differ. */
  public static StoreApi.BucketRows rows(
      ShardReader reader, Snapshot snapshot, int bucket, Pacer pacer) {
    Table table = reader.tables().all().get(bucket / BUCKETS_PER_TABLE);
    LongArrayList keys = new LongArrayList();
    LongArrayList hashes = new LongArrayList();
    hashRows(
        reader,
        snapshot,
        table,
        pacer,
        (row, hash) -> {
          if (bucketOf(table, row) == bucket) {
            keys.add(row);
            hashes.add(hash);
          }
        });
    return new StoreApi.BucketRows(table.name(), keys.toLongArray(), hashes.toLongArray());
  }

  private static int bucketOf(Table table, long row) {
    return table.id() * BUCKETS_PER_TABLE + Math.floorMod(Bytes.mix(row), BUCKETS_PER_TABLE);
  }

  private interface RowSink {
    void row(long row, long hash);
  }

  /** Returns the number of feed entries that it met. */
  private static long hashRows(
      ShardReader reader, Snapshot snapshot, Table table, Pacer pacer, RowSink out) {
    RowHasher hasher = new RowHasher(reader.directory(), table.merger() instanceof FeedMerger, out);
    snapshot.scan(table, hasher, pacer);
    hasher.endRow();
    return hasher.entries;
  }

  private static final class RowHasher implements CellSink {
    private final PostDirectory directory;
    private final boolean isFeed;
    private final RowSink out;
    private final int[] fingerprints = new int[FeedCells.CHUNK];
    private long row = -1;
    private long hash;
    private long entries;

    RowHasher(PostDirectory directory, boolean isFeed, RowSink out) {
      this.directory = directory;
      this.isFeed = isFeed;
      this.out = out;
    }

    @Override
    public void add(long cellRow, long column, byte[] value, int offset, int length) {
      if (cellRow != row) {
        endRow();
        row = cellRow;
        hash = 1;
      }
      if (!isFeed) {
        hash = Bytes.mix(hash + column, Event.contentHash(value, offset, length));
        return;
      }
      int count = length / Integer.BYTES;
      int[] prints = fingerprints;
      for (int i = 0; i < count; i++) {
        prints[i] = FeedCells.ordinal(Bytes.getInt(value, offset + i * Integer.BYTES));
      }
      directory.toFingerprints(prints, count);
      long sum = hash;
      for (int i = 0; i < count; i++) {
        int removal = Bytes.getInt(value, offset + i * Integer.BYTES) & Integer.MIN_VALUE;
        sum = sum * MULTIPLIER + (prints[i] | removal);
      }
      hash = sum;
      entries += count;
    }

    void endRow() {
      if (row >= 0) {
        out.row(row, Bytes.mix(row, hash));
      }
    }
  }
}
