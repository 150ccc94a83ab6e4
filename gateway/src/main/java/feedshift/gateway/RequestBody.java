package feedshift.gateway;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the body of a connection's current request. Only bytes that have arrived use the budget.
 */
final class RequestBody {
  private static final byte[] EMPTY = {};

  private final ByteBudget budget;
  private byte[] bytes = EMPTY;
  private int size;

  RequestBody(ByteBudget budget) {
    this.budget = budget;
  }

  /** Adds a chunk, or says why not. */
  @Nullable Problem add(ByteBuf chunk) {
    int more = chunk.readableBytes();
    if (more == 0) {
      return null;
    }
    if (size + more > Request.MAX_BODY_BYTES) {
      return Problem.bodyTooLarge();
    }
    if (!budget.tryTake(more, (long) size + more)) {
      return Problem.busy();
    }
    if (size + more > bytes.length) {
      bytes =
          Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, size + more, Request.MAX_BODY_BYTES));
    }
    chunk.readBytes(bytes, size, more);
    size += more;
    return null;
  }

  /** The whole body. It counts against the budget until {@link #release}. */
  byte[] take() {
    byte[] whole = size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    bytes = EMPTY;
    return whole;
  }

  void release() {
    if (size > 0) {
      budget.giveBack(size);
    }
    bytes = EMPTY;
    size = 0;
  }
}
