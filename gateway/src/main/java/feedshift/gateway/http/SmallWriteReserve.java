package feedshift.gateway.http;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory for modest writes while a heavy writer has used up a {@link ByteBudget}. Each halving of a
 * write's size opens another quarter of it, so larger writes cannot shut smaller ones out.
 * Thread-safe.
 */
public final class SmallWriteReserve {
  private static final int LARGEST_BYTES = 1 << 20;

  private final long quarter;
  private final AtomicLong used = new AtomicLong();

  SmallWriteReserve(long limit) {
    quarter = limit / 4;
  }

  /** Whether a write of this size would fit, if it were alone. */
  public boolean isOpenTo(long size) {
    return size <= limitFor(size);
  }

  /** Takes {@code more} bytes for a write whose whole size is given. */
  public boolean tryTake(long more, long size) {
    if (used.addAndGet(more) <= limitFor(size)) {
      return true;
    }
    giveBack(more);
    return false;
  }

  public void giveBack(long bytes) {
    used.addAndGet(-bytes);
  }

  private long limitFor(long size) {
    int quarters = 0;
    while (quarters < 4 && size <= LARGEST_BYTES >> quarters) {
      quarters++;
    }
    return quarters * quarter;
  }
}
