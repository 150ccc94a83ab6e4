package feedshift.peers;

import java.util.Locale;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.MergeOperator;

/** Settings of RocksDB. Neither is best at everything, so each measure takes the better. */
enum RocksTuning {
  /** The least work. */
  PLAIN,
  /** The fewest bytes. */
  ZSTD;

  private static final int LONGEST_KEY = 17;

  ColumnFamilyOptions family(Cache cache, MergeOperator operator) {
    // Every read is of one whole key, so a hashed memtable will do, and it is quicker to write.
    return new ColumnFamilyOptions()
        .useCappedPrefixExtractor(LONGEST_KEY)
        .setMemTableConfig(new HashLinkedListMemTableConfig().setBucketCount(1 << 19))
        .setCompressionType(
            this == ZSTD ? CompressionType.ZSTD_COMPRESSION : CompressionType.NO_COMPRESSION)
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
