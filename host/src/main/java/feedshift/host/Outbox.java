package feedshift.host;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Frames that wait for the end of the loop's turn, or for a connection, packed into buffers. */
final class Outbox {
  private static final int BUFFER_BYTES = 8 << 10;

  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);
  private long bytes;

  long bytes() {
    return bytes;
  }

  void add(byte[] body, int length) {
    int needed = Integer.BYTES + length;
    ByteBuf last = buffers.peekLast();
    if (last == null || last.writableBytes() < needed) {
      last = ByteBufAllocator.DEFAULT.directBuffer(Math.max(needed, BUFFER_BYTES));
      buffers.add(last);
    }
    last.writeIntLE(length).writeBytes(body, 0, length);
    bytes += needed;
  }

  void drainTo(Consumer<ByteBuf> sink) {
    bytes = 0;
    while (!buffers.isEmpty()) {
      sink.accept(buffers.remove());
    }
  }
}
