package feedshift.host;

import feedshift.runtime.DiskFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;

/**
 * Reads and writes past the page cache, through a descriptor of its own. A call that fails returns
 * false, and its caller goes through the page cache. That serves a file system without direct I/O,
 * and names any real fault.
 */
final class DirectIo {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int PAGE = DiskFile.PAGE_BYTES;

  private static final ThreadLocal<MemorySegment> BUFFER =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(BUFFER_BYTES, PAGE));

  /** Keeps the descriptor's number from going to another file in the middle of a call. */
  private final StampedLock lock = new StampedLock();

  private int descriptor;

  DirectIo(Path path) {
    descriptor = Linux.openDirect(path);
  }

  boolean read(long position, byte[] into, int offset, int length) {
    MemorySegment buffer = BUFFER.get();
    for (int done = 0; done < length; ) {
      int skipped = (int) ((position + done) % PAGE);
      int slice = Math.min(BUFFER_BYTES - skipped, length - done);
      if (transfer("pread", buffer, skipped + slice, position + done - skipped) < skipped + slice) {
        return false;
      }
      MemorySegment.copy(buffer, ValueLayout.JAVA_BYTE, skipped, into, offset + done, slice);
      done += slice;
    }
    return true;
  }

  boolean write(long position, byte[] from, int offset, int length) {
    MemorySegment buffer = BUFFER.get();
    for (int done = 0; done < length; done += BUFFER_BYTES) {
      int slice = Math.min(BUFFER_BYTES, length - done);
      MemorySegment.copy(from, offset + done, buffer, ValueLayout.JAVA_BYTE, 0, slice);
      buffer.asSlice(slice, DiskFile.inWholePages(slice) - slice).fill((byte) 0);
      if (transfer("pwrite", buffer, slice, position + done) < slice) {
        return false;
      }
    }
    return true;
  }

  private long transfer(String call, MemorySegment buffer, int length, long position) {
    long stamp = lock.readLock();
    try {
      return Linux.transfer(call, descriptor, buffer, DiskFile.inWholePages(length), position);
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
