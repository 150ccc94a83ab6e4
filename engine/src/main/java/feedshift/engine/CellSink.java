package feedshift.engine;

/** Takes one table's cells, in strictly rising order of row and column. */
@FunctionalInterface
public interface CellSink {
  void add(long row, long column, byte[] value, int offset, int length);

  /** How far it wants values with a {@link Packing.OfValues} packed. A file packs what a writer has not. */
  default Packing.Level packingOfValues() {
    return Packing.Level.NONE;
  }

  /** It prefers shorter values than this as they are. */
  default int leastPackedBytes() {
    return 0;
  }
}
