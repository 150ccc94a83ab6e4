package feedshift.gateway;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes that requests, or answers, hold at once. Thread-safe. */
final class ByteBudget {
  static final int SMALL_BYTES = 64 * 1024;

  private final long limit;
  private final AtomicLong used = new AtomicLong();

  ByteBudget(long limit) {
    this.limit = limit;
  }

  static ByteBudget forHeap(long heapBytes) {
    return new ByteBudget(Math.max(heapBytes / 10, 2L * Request.MAX_BODY_BYTES));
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

  /** Takes any amount while there is room at all, so that even the largest page can be sent. */
  boolean tryOverdraw(long bytes) {
    if (used.getAndAdd(bytes) < limit) {
      return true;
    }
    giveBack(bytes);
    return false;
  }

  void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }
}
