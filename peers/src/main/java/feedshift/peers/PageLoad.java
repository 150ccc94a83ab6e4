package feedshift.peers;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The same closed loop of page reads for every server. */
record PageLoad(Readers readers, Figures figures, int repeats) {
  private static final int CLIENTS = 32;
  private static final Duration ROUND = Duration.ofSeconds(5);

  /** Warms the servers up, and records pages per CPU-second of their processes for each round. */
  void measure(
      String side,
      Duration warmUp,
      List<ProcessHandle> servers,
      Supplier<? extends PageReader> newClient) {
    List<? extends PageReader> clients = Stream.generate(newClient).limit(CLIENTS).toList();
    try {
      readers.read(clients, warmUp);
      for (int i = 0; i < repeats; i++) {
        Cpu cpu = new Cpu(servers);
        figures.add(side + "_pages_per_cpu_s", readers.read(clients, ROUND) / cpu.seconds());
      }
    } finally {
      clients.forEach(PageReader::close);
    }
  }
}
