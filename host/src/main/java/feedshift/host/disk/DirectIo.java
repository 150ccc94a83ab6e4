package feedshift.host.disk;

import feedshift.host.os.Descriptor;
import feedshift.host.os.Linux;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;

/**
 * Reads and writes past the page cache, through a descriptor of its own. A call that fails returns
 * false, and its caller goes through the page cache. That serves a file system without direct I/O,
 * and names any real fault.
 */
final class DirectIo {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int PAGE = DiskFile.PAGE_BYTES;

  /**
   * The buffers that no call is using. A disk spends time on each scattered page of a transfer, so
   * they are halves of huge pages. There are only as many as calls have been under way at once.
   */
  private static final Deque<MemorySegment> BUFFERS = new ConcurrentLinkedDeque<>();

  private final Descriptor descriptor;

  DirectIo(Path path) {
    descriptor = new Descriptor(Linux.openDirect(path));
  }

  boolean read(long position, byte[] into, int offset, int length) {
    return withBuffer(buffer -> read(buffer, position, into, offset, length));
  }

  boolean write(long position, byte[] from, int offset, int length) {
    return withBuffer(buffer -> write(buffer, position, from, offset, length));
  }

  private static boolean withBuffer(Predicate<MemorySegment> call) {
    MemorySegment buffer = BUFFERS.poll();
    if (buffer == null) {
      MemorySegment page = Linux.hugePage();
      BUFFERS.push(page.asSlice(BUFFER_BYTES));
      buffer = page.asSlice(0, BUFFER_BYTES);
    }
    try {
      return call.test(buffer);
    } finally {
      BUFFERS.push(buffer);
    }
  }

  private boolean read(MemorySegment buffer, long position, byte[] into, int offset, int length) {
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

  private boolean write(MemorySegment buffer, long position, byte[] from, int offset, int length) {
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
    return descriptor.use(
        file -> Linux.transfer(call, file, buffer, DiskFile.inWholePages(length), position));
  }

  void close() {
    descriptor.close();
  }
}
