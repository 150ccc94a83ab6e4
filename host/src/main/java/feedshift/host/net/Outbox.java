package feedshift.host.net;

import feedshift.runtime.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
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

  /** Adds a frame without copying it. The caller must not use the writer again. */
  void adopt(ByteWriter body) {
    int length = Math.toIntExact(body.length());
    buffers.add(ByteBufAllocator.DEFAULT.directBuffer(Integer.BYTES).writeIntLE(length));
    for (ByteBuffer part : body.parts()) {
      if (part.hasRemaining()) {
        buffers.add(Unpooled.wrappedBuffer(part));
      }
    }
    bytes += Integer.BYTES + length;
  }

  /** Drains the first bytes, which must be there, even from the middle of a frame. */
  void drainTo(Consumer<ByteBuf> sink, long count) {
    bytes -= count;
    for (long left = count; left > 0; ) {
      ByteBuf first = buffers.getFirst();
      ByteBuf part =
          first.readableBytes() <= left ? buffers.remove() : first.readRetainedSlice((int) left);
      left -= part.readableBytes();
      sink.accept(part);
    }
  }

  void drainTo(Consumer<ByteBuf> sink) {
    bytes = 0;
    while (!buffers.isEmpty()) {
      sink.accept(buffers.remove());
    }
  }
}
