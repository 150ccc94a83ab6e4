package feedshift.liststore;

import feedshift.runtime.Host;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The extents that a list node takes from its disk once its memory is full, and how many more it
 * may take. It keeps them until the process ends. Safe on any thread.
 */
final class Overflow {
  private final Host host;
  private final long extentBytes;
  private final int mostExtents;
  private volatile int extents;
  private volatile int allowedExtents;
  private volatile long freeDiskBytes;

  /** A disk that has refused an extent is asked again only once it has more room than this. */
  private volatile long refusedAtBytes;

  Overflow(Host host, long extentBytes, int mostExtents) {
    this.host = host;
    this.extentBytes = extentBytes;
    this.mostExtents = mostExtents;
  }

  /** Allows half of the disk that would be free without it, since replays need scratch files. */
  void noteFreeDisk(long freeBytes) {
    freeDiskBytes = freeBytes;
    allowedExtents =
        freeBytes <= refusedAtBytes
            ? 0
            : (int) Math.min(mostExtents, (bytes() + freeBytes) / 2 / extentBytes);
  }

  int extents() {
    return extents;
  }

  long bytes() {
    return extents * extentBytes;
  }

  /** What it has, and what it may still take. */
  long limitBytes() {
    return Math.max(extents, allowedExtents) * extentBytes;
  }

  /** Returns one more extent, or null at the limit. */
  synchronized @Nullable MemorySegment grow() {
    if (extents >= allowedExtents) {
      return null;
    }
    MemorySegment extent = host.mapOnDisk(extentBytes);
    if (extent == null) {
      refusedAtBytes = freeDiskBytes + extentBytes;
      allowedExtents = 0;
    } else {
      extents = extents + 1;
    }
    return extent;
  }
}
