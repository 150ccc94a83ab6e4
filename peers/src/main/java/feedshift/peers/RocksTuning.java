package feedshift.peers;

import java.util.Locale;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ChecksumType;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.MergeOperator;

/** Settings of RocksDB. No one is best at everything, so each measure takes the best of them. */
enum RocksTuning {
  /** The least work. */
  PLAIN,
  HASHED,
  /** The fewest bytes. */
  ZSTD;

  ColumnFamilyOptions family(Cache cache, MergeOperator operator) {
    ColumnFamilyOptions options = new ColumnFamilyOptions();
 if (this == HASHED) { options.useCappedPrefixExtractor(17); options.setMemTableConfig(new org.rocksdb.HashLinkedListMemTableConfig().setBucketCount(1 << 19)); }
 return options
        .setCompressionType(this == ZSTD ? CompressionType.ZSTD_COMPRESSION : CompressionType.NO_COMPRESSION)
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
