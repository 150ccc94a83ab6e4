package feedshift.engine;

import feedshift.runtime.ByteReader;
import java.util.function.ToLongFunction;

/**
 * A table that is worth keeping in the node's cache.
 *
 * @param weight how often it is read, against the other tables, from 1 to {@link #HOTTEST}
 * @param timeOf gives the Unix time of a cell's value. Where the cache is short, the oldest cells
 *     are left out. It is not used for a table that is read by row
 */
public record HotTable(Table table, int weight, ToLongFunction<ByteReader> timeOf) {
  public static final int HOTTEST = 32;

  /** For a table whose cells are read at any age. */
  public HotTable(Table table, int weight) {
    this(table, weight, _ -> 0);
  }
}
