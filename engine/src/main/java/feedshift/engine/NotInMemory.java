package feedshift.engine;

import java.util.function.Supplier;

/**
 * Says that a read needs a block from a file, on a thread that must not wait for the disk. The
 * snapshot stays good, so the read can be made again on another thread.
 */
public final class NotInMemory extends RuntimeException {
  private static final ScopedValue<Boolean> IS_FORBIDDEN = ScopedValue.newInstance();

  private NotInMemory() {
    super(null, null, false, false);
  }

  /** Makes the read from memory alone, or throws this. */
  public static <T> T readOrThrow(Supplier<T> read) {
    return ScopedValue.where(IS_FORBIDDEN, true).call(read::get);
  }

  static void checkThatFilesMayBeRead() {
    if (IS_FORBIDDEN.isBound()) {
      throw new NotInMemory();
    }
  }
}
