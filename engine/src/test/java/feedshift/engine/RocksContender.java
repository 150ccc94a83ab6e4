package feedshift.engine;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.MergeOperator;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.UInt64AddOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB for {@link Yardstick}, set up for this work: native merge operators, ingested files, no
 * write-ahead log, LZ4, the same filter size, and a block cache that holds all the data.
 */
final class RocksContender implements Yardstick.Contender {
  private interface Writer {
    void add(byte[] key, byte[] value) throws RocksDBException;
  }

  private static final int FEEDS = 0;
  private static final int COUNTERS = 1;
  private static final int BODIES = 2;
  private static final byte[] ONE = new ByteWriter().putLong(1).toArray();

  private final Path folder;
  private final DBOptions options;
  private final List<ColumnFamilyDescriptor> tables;
  private final List<ColumnFamilyHandle> handles = new ArrayList<>();
  private final RocksDB db;

  RocksContender(Path folder) throws RocksDBException {
    RocksDB.loadLibrary();
    this.folder = folder;
    options =
        new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setMaxBackgroundJobs(3);
    tables =
        List.of(
            table("default", new StringAppendOperator("")),
            table("counters", new UInt64AddOperator()),
            table("bodies", null));
    db = RocksDB.open(options, folder.toString(), tables, handles);
  }

  private static ColumnFamilyDescriptor table(String name, MergeOperator merger) {
    ColumnFamilyOptions table =
        new ColumnFamilyOptions()
            .setWriteBufferSize(16 << 20)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter(14))
                    .setBlockCache(new LRUCache(1L << 30)));
    return new ColumnFamilyDescriptor(
        name.getBytes(StandardCharsets.UTF_8),
        merger == null ? table : table.setMergeOperator(merger));
  }

  private static byte[] key(long row) {
    return ByteBuffer.allocate(Long.BYTES).putLong(row).array();
  }

  private static void cells(Yardstick.Batch batch, int table, Writer out) throws RocksDBException {
    for (long row : List.of(batch.feeds(), batch.counters(), batch.bodies()).get(table)) {
      int start = Yardstick.valueStart(table == FEEDS ? row ^ batch.bodies()[0] : row);
      out.add(
          key(row),
          switch (table) {
            case FEEDS -> Arrays.copyOfRange(Yardstick.ENTRIES, start, start + batch.feedBytes());
            case COUNTERS -> ONE;
            default -> Arrays.copyOfRange(Yardstick.TEXT, start, start + Yardstick.bodyBytes(row));
          });
    }
  }

  @Override
  public void load(Yardstick.Batch batch) throws RocksDBException {
    String path = folder.resolve("load").toString();
    for (int table = FEEDS; table <= BODIES; table++) {
      try (Options format = new Options(options, tables.get(table).getOptions());
          EnvOptions environment = new EnvOptions();
          SstFileWriter file = new SstFileWriter(environment, format);
          IngestExternalFileOptions ingest = new IngestExternalFileOptions()) {
        file.open(path);
        cells(batch, table, table == BODIES ? file::put : file::merge);
        file.finish();
        db.ingestExternalFile(handles.get(table), List.of(path), ingest.setMoveFiles(true));
      }
    }
  }

  @Override
  public void write(Yardstick.Batch batch) throws RocksDBException {
    try (WriteBatch all = new WriteBatch();
        WriteOptions write = new WriteOptions()) {
      cells(batch, FEEDS, (key, value) -> all.merge(handles.get(FEEDS), key, value));
      cells(batch, COUNTERS, (key, value) -> all.merge(handles.get(COUNTERS), key, value));
      cells(batch, BODIES, (key, value) -> all.put(handles.get(BODIES), key, value));
      db.write(write.setDisableWAL(true), all);
    }
  }

  @Override
  public void settle() throws RocksDBException {
    try (FlushOptions flush = new FlushOptions()) {
      db.flush(flush.setWaitForFlush(true), handles);
    }
    while (db.getAggregatedLongProperty("rocksdb.compaction-pending")
            + db.getLongProperty("rocksdb.num-running-compactions")
        > 0) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public long page(long feed, long[] bodies, long[] counters) throws RocksDBException {
    long sum = db.get(handles.get(FEEDS), key(feed)).length;
    for (byte[] body : getAll(BODIES, bodies)) {
      sum += body.length;
    }
    for (byte[] count : getAll(COUNTERS, counters)) {
      sum += Bytes.getLong(count, 0);
    }
    return sum;
  }

  private List<byte[]> getAll(int table, long[] rows) throws RocksDBException {
    return db.multiGetAsList(
        Collections.nCopies(rows.length, handles.get(table)),
        Arrays.stream(rows).mapToObj(RocksContender::key).toList());
  }

  @Override
  public void close() {
    handles.forEach(ColumnFamilyHandle::close);
    db.close();
    options.close();
  }
}
