package feedshift.engine;

import feedshift.runtime.ByteReader;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A table that is worth keeping in the node's cache.
 *
 * @param rank from 1 to {@link #LAST_RANK}. A short cache gives the higher ranks up first
 * @param timeOf gives the Unix time of a cell's value. Where the cache is short, the oldest cells
 *     are left out. It is not used for a table that is read by row
 * @param gistOf if it is given, the cache has the {@link Outlines} of a table that is read by row,
 *     in the place of its blocks
 */
public record HotTable(
    Table table,
    int rank,
    ToLongFunction<ByteReader> timeOf,
    @Nullable ToIntFunction<ByteReader> gistOf) {
  public static final int LAST_RANK = 4;

  /** For a table whose cells are read at any age. */
  public HotTable(Table table, int rank) {
    this(table, rank, _ -> 0);
  }

  public HotTable(Table table, int rank, ToLongFunction<ByteReader> timeOf) {
    this(table, rank, timeOf, null);
  }

  public static HotTable outlined(Table table, int rank, ToIntFunction<ByteReader> gistOf) {
    return new HotTable(table, rank, _ -> 0, gistOf);
  }

  /** Whether the cache has it as a {@link CellIndex}. */
  boolean isIndexed() {
    return !table.readByRow() || gistOf != null;
  }
}
