package feedshift.host;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The few system calls that Java does not offer. Only speed and measurements depend on them. */
final class Linux {
  /** How a thread shares a core. Neither kind takes it from another thread on waking. */
  enum Policy {
    /** In fair turns. */
    BATCH(3),
    /** Only while no other thread wants it. */
    IDLE(5);

    private final int number;

    Policy(int number) {
      this.number = number;
    }
  }

  private static final int PRIO_PROCESS = 0;
  private static final int PR_SET_TIMERSLACK = 29;
  private static final int MADV_RANDOM = 1;
  private static final int PAGE_BYTES = 4096;
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private Linux() {}

  /** The kernel's number for the calling thread. */
  static int threadId() {
    return call("gettid");
  }

  /** False if the system refuses. */
  static boolean setPolicy(int threadId, Policy policy) {
    try (Arena arena = Arena.ofConfined()) {
      return call("sched_setscheduler", threadId, policy.number, arena.allocate(JAVA_INT)) == 0;
    }
  }

  static void setNiceness(int threadId, int niceness) {
    call("setpriority", PRIO_PROCESS, threadId, niceness);
  }

  /** Whether the thread has a core or waits for one. False once it has ended. */
  static boolean isRunnable(int threadId) {
    try {
      String stat = Files.readString(Path.of("/proc/self/task/" + threadId + "/stat"));
      return stat.startsWith(") R", stat.lastIndexOf(')'));
    } catch (IOException e) {
      return false;
    }
  }

  /** Stops the kernel from adding up to 50 microseconds to this thread's sleeps. */
  static void sharpenThreadTimers() {
    call("prctl", PR_SET_TIMERSLACK, 1L, 0L, 0L, 0L);
  }

  /** Stops a cold read of a mapping from fetching megabytes around it. */
  static void adviseRandomReads(MemorySegment mapping) {
    long intoPage = mapping.address() % PAGE_BYTES;
    call("madvise", mapping.address() - intoPage, mapping.byteSize() + intoPage, MADV_RANDOM);
  }

  /** Drops the file's pages from the page cache, except mapped ones. A missing file has none. */
  static void dropCachedPages(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = call("open", arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        call("fdatasync", descriptor);
        call("posix_fadvise", descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        call("close", descriptor);
      }
    }
  }

  static long residentBytes() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith("VmRSS:")) {
        return Long.parseLong(line.replaceAll("\\D", "")) * 1024;
      }
    }
    throw new IOException("the system does not report resident memory");
  }

  /** Calls a C function that returns an int. One that the system lacks fails with -1. */
  private static int call(String function, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    Optional<MemorySegment> address = linker.defaultLookup().find(function);
    if (address.isEmpty()) {
      return -1;
    }
    MemoryLayout[] layouts = Stream.of(arguments).map(Linux::layoutOf).toArray(MemoryLayout[]::new);
    try {
      return (int)
          linker
              .downcallHandle(address.get(), FunctionDescriptor.of(JAVA_INT, layouts))
              .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(function + " could not be called", e);
    }
  }

  private static MemoryLayout layoutOf(Object argument) {
    return switch (argument) {
      case Integer _ -> JAVA_INT;
      case Long _ -> JAVA_LONG;
      default -> ADDRESS;
    };
  }
}
