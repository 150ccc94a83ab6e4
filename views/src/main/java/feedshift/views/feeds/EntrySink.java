package feedshift.views.feeds;

/** Receives a row's entries in the feed's order. */
public interface EntrySink {
  /** Takes the entry that the chunk stands at. */
  void add(Chunk entry);

  /** Takes all the entries that the chunk has after that. */
  void addRest(Chunk chunk);
}
