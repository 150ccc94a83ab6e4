package feedshift.host.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A monotonic clock that runs on while the machine is suspended. {@link System#nanoTime} does not,
 * so by it a node that wakes would take all that it knows for fresh.
 */
final class BootClock {
  /** Linux calls it {@code CLOCK_BOOTTIME}, and macOS {@code CLOCK_MONOTONIC}. */
  private static final int CLOCK = System.getProperty("os.name").startsWith("Mac") ? 6 : 7;

  /** It is called too often to go through {@link Linux}'s table of functions. */
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  private BootClock() {}

  static long nanoTime() {
    long[] secondsAndNanos = new long[2];
    try {
      CLOCK_GETTIME.invokeExact(CLOCK, MemorySegment.ofArray(secondsAndNanos));
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("clock_gettime could not be called", e);
    }
    return secondsAndNanos[0] * 1_000_000_000 + secondsAndNanos[1];
  }
}
