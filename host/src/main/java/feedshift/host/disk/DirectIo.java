package feedshift.host.disk;

import feedshift.host.os.Descriptor;
import feedshift.host.os.Linux;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/**
 * Reads and writes past the page cache, through a descriptor of its own. A call that fails returns
 * false, and its caller goes through the page cache. That serves a file system without direct I/O,
 * and names any real fault.
 */
final class DirectIo {
  private static final int BUFFER_BYTES = TransferBuffers.BYTES;
  private static final int PAGE = DiskFile.PAGE_BYTES;

  private final Descriptor descriptor;

  DirectIo(Path path) {
    descriptor = new Descriptor(Linux.openDirect(path));
  }

  boolean read(long position, byte[] into, int offset, int length) {
    return TransferBuffers.lendTo(buffer -> read(position, into, offset, length, buffer));
  }

  private boolean read(long position, byte[] into, int offset, int length, MemorySegment buffer) {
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
    return TransferBuffers.lendTo(buffer -> write(position, from, offset, length, buffer));
  }

  private boolean write(long position, byte[] from, int offset, int length, MemorySegment buffer) {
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
