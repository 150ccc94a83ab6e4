package feedshift.engine;

/** Takes one table's cells, in strictly rising order of row and column. */
@FunctionalInterface
public interface CellSink {
  void add(long row, long column, byte[] value, int offset, int length);

  /** Whether it applies a {@link Packing.OfValues}. A writer that packs first saves it the work. */
  default boolean packsValues() {
    return false;
  }
}
