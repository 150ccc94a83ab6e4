package feedshift.engine;

import feedshift.runtime.ByteReader;
import java.util.function.ToLongFunction;

/**
 * A table that is worth keeping in the node's cache.
 *
 * @param rank from 1 to {@link #LAST_RANK}. A short cache gives the higher ranks up first
 * @param timeOf gives the Unix time of a cell's value. Where the cache is short, the oldest cells
 *     are left out. It is not used for a table that is read by row
 */
public record HotTable(Table table, int rank, ToLongFunction<ByteReader> timeOf) {
  public static final int LAST_RANK = 4;

  /** For a table whose cells are read at any age. */
  public HotTable(Table table, int rank) {
    this(table, rank, _ -> 0);
  }
}
