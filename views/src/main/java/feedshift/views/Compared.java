package feedshift.views;

import feedshift.engine.Table;

/**
 * A table, and how verifications compare it. There is no way to leave one out.
 *
 * @param buckets the table whose buckets take its sums, if it is in any
 */
public record Compared(Table table, Way way, Table buckets) {
  /** Where a table's content goes in a digest. */
  public enum Way {
    /** Its rows are the same however they are divided into shards. */
    IN_BUCKETS,

    /**
     * Sound copies may choose other rows for it. A row counts in each feed that refers to it, and
     * no read reaches any other.
     */
    WHERE_REFERRED,

    /** Every shard has all of it, so only copies of one shard can be compared in it. */
    IN_SHARD_SUM
  }

  public static Compared inOwnBuckets(Table table) {
    return inBucketsOf(table, table);
  }

  /**
   * For a table that was added later. It gets no buckets of its own, so that the digests of old and
   * new nodes can be compared during an upgrade.
   */
  public static Compared inBucketsOf(Table owner, Table table) {
    return new Compared(table, Way.IN_BUCKETS, owner);
  }

  public static Compared whereReferred(Table table) {
    return new Compared(table, Way.WHERE_REFERRED, table);
  }

  public static Compared inShardSum(Table table) {
    return new Compared(table, Way.IN_SHARD_SUM, table);
  }
}
