package feedshift.engine;

import java.util.function.Supplier;

/**
 * A read needed the disk on a thread that must not wait for it. The snapshot stays good, and the
 * caller repeats the read on another thread.
 */
public final class ColdRead extends RuntimeException {
  private static final ScopedValue<Boolean> FORBIDDEN = ScopedValue.newInstance();

  private ColdRead() {
    super("the read needs the disk", null, false, false);
  }

  /** Runs reads of any snapshots, and throws ColdRead where one would wait for the disk. */
  public static <T> T fromMemory(Supplier<T> reads) {
    return ScopedValue.where(FORBIDDEN, true).call(reads::get);
  }

  /** Also for a read that turns out too long for such a thread. */
  public static void throwIfForbidden() {
    if (FORBIDDEN.isBound()) {
      throw new ColdRead();
    }
  }
}
