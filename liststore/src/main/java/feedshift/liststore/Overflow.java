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
  private volatile int offeredExtents;
  private volatile long freeDiskBytes;

  /** A disk that has refused an extent is asked again only once it has more room than this. */
  private volatile long refusedAtBytes;

  Overflow(Host host, long extentBytes, int mostExtents) {
    this.host = host;
    this.extentBytes = extentBytes;
    this.mostExtents = mostExtents;
  }

  /** Offers half of the disk that would be free without it, since replays need scratch files. */
  void noteFreeDisk(long freeBytes) {
    freeDiskBytes = freeBytes;
    offeredExtents =
        hasRoom() ? (int) Math.min(mostExtents, (bytes() + freeBytes) / 2 / extentBytes) : 0;
  }

  private boolean hasRoom() {
    return freeDiskBytes >= refusedAtBytes + extentBytes;
  }

  int extents() {
    return extents;
  }

  long bytes() {
    return extents * extentBytes;
  }

  /** What it has, and what it offers for new writes. */
  long limitBytes() {
    return Math.max(extents, offeredExtents) * extentBytes - rescueBytes();
  }

  /**
   * A full overflow has one more extent, whose room no step may take. Removals use memory until
   * their feeds are rewritten, so steps could otherwise leave the compactor no room to free any.
   */
  long rescueBytes() {
    return extents > mostExtents ? extentBytes : 0;
  }

  /**
   * Returns one more extent, or null if there is none. It may pass its offer, since a replay must
   * hold again what was accepted while the disk had more room.
   */
  synchronized @Nullable MemorySegment grow() {
    if (extents > mostExtents || !hasRoom()) {
      return null;
    }
    MemorySegment extent = host.mapOnDisk(extentBytes);
    if (extent == null) {
      refusedAtBytes = freeDiskBytes;
      offeredExtents = 0;
    } else {
      freeDiskBytes = freeDiskBytes - extentBytes;
      extents = extents + 1;
    }
    return extent;
  }
}
