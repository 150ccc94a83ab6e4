package feedshift.peers;

import java.util.Locale;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.MergeOperator;

/** Settings of RocksDB. No one is best at everything, so each measure takes the best of them. */
enum RocksTuning {
  /** The least work for writes. */
  UNIVERSAL(CompactionStyle.UNIVERSAL, CompressionType.NO_COMPRESSION),
  /** The fewest files for a read to look in. */
  LEVELED(CompactionStyle.LEVEL, CompressionType.NO_COMPRESSION),
  /** The fewest bytes. */
  ZSTD(CompactionStyle.LEVEL, CompressionType.ZSTD_COMPRESSION);

  private final CompactionStyle compaction;
  private final CompressionType compression;

  RocksTuning(CompactionStyle compaction, CompressionType compression) {
    this.compaction = compaction;
    this.compression = compression;
  }

  ColumnFamilyOptions family(Cache cache, MergeOperator operator) {
    return new ColumnFamilyOptions()
        .setCompactionStyle(compaction)
        .setCompressionType(compression)
        .setWriteBufferSize(64 << 20)
        .setMaxWriteBufferNumber(3)
        .setMergeOperator(operator)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(this == ZSTD ? 16 << 10 : 4 << 10)
                .setChecksumType(ChecksumType.kXXH3)
                .setFilterPolicy(new BloomFilter(14))
                .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
  }

  String label() {
    return "rocksdb_" + name().toLowerCase(Locale.ROOT);
  }
}
