package feedshift.peers;

/**
 * A storage engine inside this process, which any thread may read. Writes come encoded, so that
 * only the engine is timed.
 */
interface Engine extends PageReader {
  /** Encodes the load of an empty engine. */
  Runnable bulkLoad(Batch batch);

  /** Encodes one live batch. */
  Runnable write(Batch batch);

  /** Returns once all that was written is in synced files and no compaction is due. */
  void settle();
}
