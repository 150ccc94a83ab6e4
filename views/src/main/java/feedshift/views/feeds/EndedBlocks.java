package feedshift.views.feeds;

import feedshift.runtime.SecretHash;

/**
 * When the blocks of a copy's readers have last ended, so that a gateway knows for how long its
 * blocked runs hold. It may name a later cut than the true one, never an earlier. Thread-safe.
 */
public final class EndedBlocks {
  private static final int SLOTS = 1024;

  /** By a hash of the reader, the last cut that has ended one. It is empty until any has. */
  private long[] lastCuts = {};

  /** The last cut whose changes are not known, such as the copy's first. */
  private long unknownThrough;

  /** Takes what has changed since the copy's previous version, before any read can see this one. */
  public synchronized void note(long cut, ChangedFeeds changed) {
    boolean isKnown =
        changed.unblockedReaders.forEach(reader -> {
          lastCuts = lastCuts.length == 0 ? new long[SLOTS] : lastCuts;
          lastCuts[slot(reader)] = Math.max(lastCuts[slot(reader)], cut);
        });
    if (!isKnown) {
      unknownThrough = Math.max(unknownThrough, cut);
    }
  }

  /** Neither this cut nor a later one that the copy has applied ends a block of the reader. */
  public synchronized long steadyFrom(long reader) {
    return 1 + Math.max(unknownThrough, lastCuts.length == 0 ? 0 : lastCuts[slot(reader)]);
  }

  private static int slot(long reader) {
    return (int) SecretHash.of(reader) & (SLOTS - 1);
  }
}
