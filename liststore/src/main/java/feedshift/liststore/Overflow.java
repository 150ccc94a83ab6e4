package feedshift.liststore;

import feedshift.runtime.Host;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The extents that a list node takes from its disk once its memory is full, and how many more it
 * may take. It keeps them until the process ends. Safe on any thread.
 */
final class Overflow {
  private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Host host;
  private final long extentBytes;
  private final int mostExtents;
  private volatile int extents;
  private volatile long freeDiskBytes;

  /** Whether the disk has refused the last extent. Nothing more is offered until it gives one. */
  private volatile boolean isRefused;

  private volatile boolean isRetrying;
  private volatile long retryAt;

  Overflow(Host host, long extentBytes, int mostExtents) {
    this.host = host;
    this.extentBytes = extentBytes;
    this.mostExtents = mostExtents;
  }

  void noteFreeDisk(long freeBytes) {
    freeDiskBytes = freeBytes;
  }

  /** Whether the caller is to call {@link #growAgain}. Only one thread asks. */
  boolean takeTurnToRetry() {
    if (!isRefused || isRetrying || host.nanoTime() - retryAt < 0) {
      return false;
    }
    isRetrying = true;
    return true;
  }

  private boolean hasRoom() {
    return freeDiskBytes >= extentBytes;
  }

  /** Half of the disk that would be free without it, since replays need scratch files. */
  private long offeredExtents() {
    return isRefused || !hasRoom()
        ? 0
        : Math.min(mostExtents, (bytes() + freeDiskBytes) / 2 / extentBytes);
  }

  int extents() {
    return extents;
  }

  long bytes() {
    return extents * extentBytes;
  }

  /** What it has, and what it offers for new writes. */
  long limitBytes() {
    return Math.max(extents, offeredExtents()) * extentBytes - rescueBytes();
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
  @Nullable MemorySegment grow() {
    return isRefused ? null : askDisk();
  }

  /** The same after a refusal. */
  @Nullable MemorySegment growAgain() {
    MemorySegment extent = askDisk();
    isRetrying = false;
    return extent;
  }

  private synchronized @Nullable MemorySegment askDisk() {
    retryAt = host.nanoTime() + RETRY_NANOS;
    if (extents > mostExtents || !hasRoom()) {
      return null;
    }
    MemorySegment extent = host.mapOnDisk(extentBytes);
    isRefused = extent == null;
    if (extent != null) {
      extents = extents + 1;
      freeDiskBytes = freeDiskBytes - extentBytes;
    }
    return extent;
  }
}
