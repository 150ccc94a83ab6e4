package feedshift.views.digest;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.function.Consumer;

/**
 * The merger of a table in which a cell has a part for each of several subjects. Which subjects
 * meet in a cell depends on the sharding, so a digest hashes each part as if it were a cell.
 */
public record SharedCells(Table.CellMerger merger, Consumer<ByteReader> skipPart)
    implements Table.CellMerger {
  @Override
  public void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    merger.merge(older, newer, out);
  }
}
