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
 * @param isIndexed whether the cache has it as a {@link CellIndex}, and not as the file's blocks
 */
public record HotTable(
    Table table,
    int rank,
    ToLongFunction<ByteReader> timeOf,
    @Nullable ToIntFunction<ByteReader> gistOf,
    boolean isIndexed) {
  public static final int LAST_RANK = 4;

  /** For a table whose cells are read at any age. */
  public HotTable(Table table, int rank) {
    this(table, rank, _ -> 0);
  }

  public HotTable(Table table, int rank, ToLongFunction<ByteReader> timeOf) {
    this(table, rank, timeOf, null, !table.readByRow());
  }

  public static HotTable outlined(Table table, int rank, ToIntFunction<ByteReader> gistOf) {
    return new HotTable(table, rank, _ -> 0, gistOf, true);
  }

  /**
   * Blocks are slower to search than an index, but for short cells under half as large. A table may
   * be listed in both forms, so that a short cache still has all of it.
   */
  public static HotTable inBlocks(Table table, int rank) {
    return new HotTable(table, rank, _ -> 0, null, false);
  }
}
