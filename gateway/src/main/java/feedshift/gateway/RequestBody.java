package feedshift.gateway;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the body of a connection's current request. A large one takes its declared length from
 * the budget at once, lest half-sent bodies fill it and none can end. Others take what has arrived.
 */
final class RequestBody {
  private static final byte[] EMPTY = {};

  /**
   * Larger bodies leave a quarter of the budget to the rest, since a slow link holds them for long.
   */
  private static final int MEDIUM_BYTES = 1 << 20;

  private final ByteBudget budget;
  private byte[] bytes = EMPTY;
  private int size;
  private long charged;

  RequestBody(ByteBudget budget) {
    this.budget = budget;
  }

  /** Makes room for a body of the declared length, or says why not. */
  @Nullable Problem expect(long declared) {
    return declared <= ByteBudget.SMALL_BYTES || charge(declared) ? null : Problem.busy();
  }

  /** Whether it holds memory that other large bodies may need. */
  boolean isLarge() {
    return charged > ByteBudget.SMALL_BYTES;
  }

  private boolean charge(long total) {
    if (total > charged
        && !(total > MEDIUM_BYTES
            ? budget.tryTakeSparingly(total - charged)
            : budget.tryTake(total - charged, total))) {
      return false;
    }
    charged = Math.max(charged, total);
    return true;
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
    if (!charge((long) size + more)) {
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
    if (charged > 0) {
      budget.giveBack(charged);
    }
    charged = 0;
    bytes = EMPTY;
    size = 0;
  }
}
