package feedshift.engine;

/** Takes one table's cells, in strictly rising order of row and column. */
@FunctionalInterface
public interface CellSink {
  void add(long row, long column, byte[] value, int offset, int length);

  /**
   * How far it wants values with a {@link Packing.OfValues} packed. A file packs what a writer has
   * not.
   */
  default Packing.Level packingOfValues() {
    return Packing.Level.NONE;
  }

  /**
   * Whether it rewrites rows in a fixed amount of memory as they grow. Their short values then stay
   * plain, which is quicker, and no small change may make a packed one several times as long.
   */
  default boolean rewritesInPlace() {
    return false;
  }
}
