package feedshift.host;

import feedshift.runtime.AsyncReads;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;

/**
 * Reads from the kernel's page cache, through a descriptor of its own that has no read-ahead. Where
 * a file system cannot read without waiting, every read counts as cold.
 */
final class PageCacheReads implements AsyncReads {
  private static final int BUFFER_BYTES = 64 << 10;

  /** The kernel's iovec, which is an address and a length, comes before the data. */
  private static final int VECTOR_BYTES = 64;

  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(VECTOR_BYTES + BUFFER_BYTES, VECTOR_BYTES));

  /** Keeps the descriptor's number from going to another file in the middle of a read. */
  private final StampedLock lock = new StampedLock();

  private int descriptor;

  PageCacheReads(Path path) {
    descriptor = Linux.openForRandomReads(path);
  }

  @Override
  public boolean tryRead(long position, byte[] into, int offset, int length) {
    MemorySegment buffer = BUFFER.get();
    buffer.set(ValueLayout.JAVA_LONG, 0, buffer.address() + VECTOR_BYTES);
    long stamp = lock.readLock();
    try {
      for (int done = 0; done < length; done += BUFFER_BYTES) {
        int slice = Math.min(BUFFER_BYTES, length - done);
        buffer.set(ValueLayout.JAVA_LONG, Long.BYTES, slice);
        if (Linux.readIfCached(descriptor, buffer, position + done) != slice) {
          Linux.prefetch(descriptor, position + done, length - done);
          return false;
        }
        MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, VECTOR_BYTES, into, offset + done, slice);
      }
      return true;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  @Override
  public void prefetch(long position, int length) {
    long stamp = lock.readLock();
    try {
      Linux.prefetch(descriptor, position, length);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  void close() {
    long stamp = lock.writeLock();
    try {
      Linux.close(descriptor);
      descriptor = -1;
    } finally {
      lock.unlockWrite(stamp);
    }
  }
}
