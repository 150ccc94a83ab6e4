package feedshift.views.digest;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.feeds.SignedSum;

/**
 * The merger of a table whose cells are {@link SignedSum}s, of which any shard may have a part. A
 * digest hashes them linearly, so the sum of all shards' digests does not depend on the sharding.
 *
 * @param digestedAs the table whose buckets take this one's sums
 */
public record SpreadSums(Table digestedAs) implements Table.CellMerger {
  @Override
  public void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    SignedSum.merge(older, newer, out);
  }
}
