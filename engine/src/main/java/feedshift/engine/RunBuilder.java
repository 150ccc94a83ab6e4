package feedshift.engine;

/** Writes a run, table by table in rising order of id. Tables may be left out. */
public interface RunBuilder extends AutoCloseable {
  /** Ends the previous table, and starts this one. */
  CellSink table(Table table);

  Run finish();

  /** Discards the run unless it was finished. */
  @Override
  void close();
}
