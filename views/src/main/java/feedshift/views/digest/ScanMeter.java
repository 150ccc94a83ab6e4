package feedshift.views.digest;

/** Counts roughly how many stored bytes a digest has read. One thread adds, and any may ask. */
public final class ScanMeter {
  private static final long PUBLISHED_BYTES = 64 << 10;

  private long unpublished;
  private volatile long bytes;

  @SuppressWarnings("NonAtomicVolatileUpdate") // only one thread writes it
  void add(long more) {
    unpublished += more;
    if (unpublished >= PUBLISHED_BYTES) {
      bytes += unpublished;
      unpublished = 0;
    }
  }

  public long bytes() {
    return bytes;
  }
}
