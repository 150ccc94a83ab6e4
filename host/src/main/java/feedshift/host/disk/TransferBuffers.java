package feedshift.host.disk;

import feedshift.host.os.Linux;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;

/**
 * The process's buffers for direct I/O, which lie in huge pages. A transfer takes one place in the
 * disk's queue for each stretch of physical memory, and a virtual disk may have only 256 places. In
 * small pages, one megabyte would fill them all. See journal/a-shorter-move.md.
 *
 * <p>It keeps as many buffers as were ever in use at once. Safe on any thread.
 */
final class TransferBuffers {
  static final int BYTES = 1 << 20;

  /** The last one used comes first, since the processor may still have it cached. */
  private static final Deque<MemorySegment> FREE = new ConcurrentLinkedDeque<>();

  private TransferBuffers() {}

  /** Lends a buffer to one transfer, and returns whether that succeeded. */
  static boolean lendTo(Predicate<MemorySegment> transfer) {
    MemorySegment buffer = take();
    try {
      return transfer.test(buffer);
    } finally {
      FREE.addFirst(buffer);
    }
  }

  private static MemorySegment take() {
    MemorySegment free = FREE.pollFirst();
    if (free != null) {
      return free;
    }
    MemorySegment page = Linux.newHugePage();
    for (long at = BYTES; at < page.byteSize(); at += BYTES) {
      FREE.addLast(page.asSlice(at, BYTES));
    }
    return page.asSlice(0, BYTES);
  }
}
