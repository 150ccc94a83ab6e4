package feedshift.peers;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The same closed loop of page reads for every server. */
record PageLoad(Readers readers, Figures figures, int repeats) {
  private static final int CLIENTS = 32;
  private static final Duration WARM_UP = Duration.ofSeconds(25);
  private static final Duration ROUND = Duration.ofSeconds(5);

  /**
   * Records pages per CPU-second of the servers over all reads, and of each round after the
   * warm-up.
   */
  void measure(String side, List<ProcessHandle> servers, Supplier<? extends PageReader> newClient) {

    List<? extends PageReader> clients = Stream.generate(newClient).limit(CLIENTS).toList();
    try {
      Cpu whole = new Cpu(servers);
      long pages = readers.read(clients, WARM_UP);
      for (int i = 0; i < repeats; i++) {
        Cpu cpu = new Cpu(servers);
        long inRound = readers.read(clients, ROUND);
        figures.add(side + "_warm_pages_per_cpu_s", inRound / cpu.seconds());
        pages += inRound;
      }
      figures.add(side + "_pages_per_cpu_s", pages / whole.seconds());
    } finally {
      clients.forEach(PageReader::close);
    }
  }
}
