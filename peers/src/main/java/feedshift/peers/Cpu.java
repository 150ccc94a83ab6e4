package feedshift.peers;

import java.util.List;

/** The one meter for every side: whole processes' user and system time, as the kernel counts it. */
final class Cpu {
  private final List<ProcessHandle> processes;
  private final double start;

  /** Starts counting. */
  Cpu(List<ProcessHandle> processes) {
    this(processes, total(processes));
  }

  private Cpu(List<ProcessHandle> processes, double start) {
    this.processes = processes;
    this.start = start;
  }

  /** Counts all that the processes have used since they began. */
  static Cpu sinceStart(List<ProcessHandle> processes) {
    return new Cpu(processes, 0);
  }

  static Cpu of(ProcessHandle process) {
    return new Cpu(List.of(process));
  }

  static Cpu ofThisProcess() {
    return of(ProcessHandle.current());
  }

  double seconds() {
    return total(processes) - start;
  }

  private static double total(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToDouble(process ->
            process
                    .info()
                    .totalCpuDuration()
                    .orElseThrow(
                        () -> new IllegalStateException("process " + process.pid() + " has ended"))
                    .toMillis()
                / 1000.0)
        .sum();
  }
}
