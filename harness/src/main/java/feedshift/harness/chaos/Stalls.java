package feedshift.harness.chaos;

import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Makes the disks of running processes full or hung for a time. */
final class Stalls {
  private Stalls() {}

  /** Every write to a file fails, since the processes may have no file of any size. */
  static void fillDisks(List<ProcessHandle> processes, Duration time) throws IOException {
    try {
      limitFiles(processes, "0");
      Threads.sleep(time);
    } finally {
      limitFiles(processes, "unlimited");
    }
  }

  /** Every sync waits until the time is over. */
  static void hangDisks(List<ProcessHandle> processes, Duration time) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "strace",
                "-fqq",
                "-o/dev/null",
                "-etrace=fsync,fdatasync",
                "-einject=fsync,fdatasync:delay_enter=" + time.toMillis() + "ms"));
    processes.forEach(process -> command.add("-p" + process.pid()));
    Process tracer = start(command);
    try {
      Threads.sleep(time);
      if (!tracer.isAlive()) {
        throw new RunFailed("strace cannot attach to the nodes");
      }
    } finally {
      tracer.destroy();
      var _ = tracer.onExit().join();
    }
  }

  private static void limitFiles(List<ProcessHandle> processes, String bytes) throws IOException {
    for (ProcessHandle process : processes) {
      List<String> command = List.of("prlimit", "--pid=" + process.pid(), "--fsize=" + bytes + ":");
      if (process.isAlive() && start(command).onExit().join().exitValue() != 0) {
        throw new RunFailed("prlimit cannot limit a node's files");
      }
    }
  }

  private static Process start(List<String> command) throws IOException {
    return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
  }
}
