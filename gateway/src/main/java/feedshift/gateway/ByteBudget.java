package feedshift.gateway;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that requests hold at once. Thread-safe. */
final class ByteBudget {
  private static final int SMALL_BYTES = 64 * 1024;

  private final long limit;
  private final AtomicLong used = new AtomicLong();

  ByteBudget(long heapBytes) {
    limit = Math.max(heapBytes / 10, 2L * Request.MAX_BODY_BYTES);
  }

  /**
   * Takes {@code more} bytes for a request that will then hold {@code total}. Small requests have a
   * reserve, so that bulk loads and slow uploads cannot shut live traffic out.
   */
  boolean tryTake(long more, long total) {
    if (used.addAndGet(more) <= (total <= SMALL_BYTES ? limit + limit / 4 : limit)) {
      return true;
    }
    giveBack(more);
    return false;
  }

  void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }
}
