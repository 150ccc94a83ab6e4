package feedshift.runtime;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Switches and counters for trials, in shared memory. */
public final class Lab {
  private static final MemorySegment BOARD = open();

  private static MemorySegment open() {
    try (var file = FileChannel.open(Path.of("/dev/shm/lab-knobs"), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, 4096, Arena.global());
    } catch (java.io.IOException e) {
      return Arena.global().allocate(4096, 8);
    }
  }

  public static long get(int knob, long otherwise) {
    long v = BOARD.get(ValueLayout.JAVA_LONG, 8L * knob);
    return v == 0 ? otherwise : Math.max(0, v);
  }

  public static void add(int counter, long n) {
    long _ = (long) ValueLayout.JAVA_LONG.varHandle().getAndAdd(BOARD, 1024 + 8L * counter, n);
  }
}
