package feedshift.gateway.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that requests, or answers, hold at once. Small ones have a reserve beyond the
 * limit, so that large ones cannot shut them out. Thread-safe.
 */
public final class ByteBudget {
  public static final int SMALL_BYTES = 64 * 1024;

  private final long limit;
  private final long smallBytes;
  private final long reserve;
  private final SmallWriteReserve overdraft;
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong refusals = new AtomicLong();

  public ByteBudget(long limit) {
    this(limit, SMALL_BYTES, limit / 4);
  }

  public ByteBudget(long limit, long smallBytes, long reserve) {
    this.limit = limit;
    this.smallBytes = smallBytes;
    this.reserve = reserve;
    overdraft = new SmallWriteReserve(limit / 4);
  }

  public static ByteBudget forHeap(long heapBytes) {
    return new ByteBudget(limitForHeap(heapBytes));
  }

  /** A tenth of the heap, but always enough for the largest request or page. */
  public static long limitForHeap(long heapBytes) {
    return Math.max(heapBytes / 10, 2L * Request.MAX_BODY_BYTES);
  }

  /** Takes {@code more} bytes for a holder that will then have {@code total}. */
  public boolean tryTake(long more, long total) {
    return tryTakeUpTo(total <= smallBytes ? limit + reserve : limit, more);
  }

  /** Takes bytes only if that leaves a quarter of the limit. */
  public boolean tryTakeSparingly(long more) {
    return tryTakeUpTo(limit - limit / 4, more);
  }

  private boolean tryTakeUpTo(long most, long more) {
    if (used.addAndGet(more) <= most) {
      return true;
    }
    giveBack(more);
    refusals.incrementAndGet();
    return false;
  }

  public void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }

  /** A quarter more, for holders that this budget has refused and that will be brief. */
  public SmallWriteReserve overdraft() {
    return overdraft;
  }

  /** How many takes have failed so far. While it rises, slow holders are in someone's way. */
  public long refusals() {
    return refusals.get();
  }
}
