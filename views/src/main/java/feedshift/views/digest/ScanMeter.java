package feedshift.views.digest;

import feedshift.engine.Snapshot;

/** Counts roughly how many stored bytes a digest has read. One thread adds, and any may ask. */
public final class ScanMeter {
  private static final long PUBLISHED_BYTES = 64 << 10;

  private long unpublished;
  private volatile long bytes;

  /** Takes what some cells are reckoned at, which counts unless their store knows better. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // only one thread writes it
  void add(long more, Snapshot source) {
    unpublished += more;
    if (unpublished >= PUBLISHED_BYTES) {
      long inFiles = source.scannedFileBytes();
      bytes = inFiles > 0 ? Math.max(bytes, inFiles) : bytes + unpublished;
      unpublished = 0;
    }
  }

  public long bytes() {
    return bytes;
  }
}
