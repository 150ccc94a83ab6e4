package feedshift.engine.cache;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A circular log in which new entries overwrite the oldest, so it needs no allocator and never
 * fragments. An entry's position counts all bytes ever written, and so is never used twice.
 *
 * <p>Writers hold the lock. Readers take none: they read first, and trust what they read only if
 * {@link #stillHolds} then says that the entry had not been overwritten.
 */
public final class Ring {
  /** A position that no ring holds. */
  public static final long NOWHERE = 0;

  private final ByteBuffer bytes;
  private final int capacity;
  private final ReentrantLock lock = new ReentrantLock();

  /** Where the newest entry ends. It starts two laps on, so that it has left NOWHERE behind. */
  private volatile long head;

  Ring(ByteBuffer bytes) {
    this.bytes = bytes;
    capacity = bytes.capacity();
    head = 2L * capacity;
  }

  /** The memory, for absolute reads and writes only. */
  public ByteBuffer bytes() {
    return bytes;
  }

  public int offsetOf(long position) {
    return (int) (position % capacity);
  }

  public boolean holds(long position) {
    return position >= head - capacity;
  }

  /** Whether all that this thread has read of an entry was good. */
  public boolean stillHolds(long position) {
    VarHandle.loadLoadFence();
    return holds(position);
  }

  /** Whether an entry in use should be written again, so that only unused ones are evicted. */
  public boolean isAging(long position) {
    return position < head - capacity + capacity / 3;
  }

  /** How many times the ring has been filled. */
  double laps() {
    return (double) head / capacity - 2;
  }

  /** Readers fill the cache only if this succeeds, so that no read waits for another thread. */
  public boolean tryLock() {
    return lock.tryLock();
  }

  public void lock() {
    lock.lock();
  }

  public void unlock() {
    lock.unlock();
  }

  /** Gives the lock's holder room to write an entry, or NOWHERE if it is too large to be cached. */
  public long reserve(int length, int alignment) {
    if (length > capacity / 4) {
      return NOWHERE;
    }
    long position = (head + alignment - 1) & -alignment;
    int offset = offsetOf(position);
    if (offset + length > capacity) {
      position += capacity - offset;
    }
    head = position + length;
    VarHandle.storeStoreFence();
    return position;
  }
}
