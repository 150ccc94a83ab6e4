package feedshift.gateway.server;

import feedshift.gateway.http.ByteBudget;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the body of a connection's current request. A large one takes its declared length from
 * the budget at once, lest half-sent bodies fill it and none can end. Others take what has arrived.
 *
 * <p>A modest body that does not fit goes on the {@code SmallWriteReserve}. It takes only what has
 * arrived, and has to arrive quickly, so slow uploads cannot use that up too.
 */
final class RequestBody {
  private static final long OVERDRAFT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final byte[] EMPTY = {};

  /**
   * Larger bodies leave a quarter of the budget to the rest, since a slow link holds them for long.
   */
  private static final int MEDIUM_BYTES = 1 << 20;

  private final ByteBudget budget;
  private final LongSupplier nanoTime;
  private byte[] bytes = EMPTY;
  private int size;
  private long charged;
  private long declared;
  private long beganNanos;
  private boolean isOverdrawn;
  private long overdrawn;

  RequestBody(ByteBudget budget, LongSupplier nanoTime) {
    this.budget = budget;
    this.nanoTime = nanoTime;
  }

  /**
   * Makes room for a body of the declared length, which is negative if unknown, or says why not.
   */
  @Nullable Problem expect(long declared) {
    this.declared = declared;
    beganNanos = nanoTime.getAsLong();
    isOverdrawn = declared > ByteBudget.SMALL_BYTES && !charge(declared);
    return isOverdrawn && !budget.overdraft().isOpenTo(declared) ? Problem.busy() : null;
  }

  /** Whether it holds memory that other large bodies may need. */
  boolean isLarge() {
    return charged > ByteBudget.SMALL_BYTES || overdrawn > 0;
  }

  private boolean overdraw(int more) {
    isOverdrawn = true;
    if (nanoTime.getAsLong() - beganNanos > OVERDRAFT_NANOS
        || !budget.overdraft().tryTake(more, Math.max(declared, (long) size + more))) {
      return false;
    }
    overdrawn += more;
    return true;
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
    if ((isOverdrawn || !charge((long) size + more)) && !overdraw(more)) {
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
    if (overdrawn > 0) {
      budget.overdraft().giveBack(overdrawn);
    }
    charged = 0;
    overdrawn = 0;
    bytes = EMPTY;
    size = 0;
  }
}
