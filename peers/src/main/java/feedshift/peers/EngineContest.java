package feedshift.peers;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Gives the row engine and RocksDB the same batches: the history in bulk, then live posts. */
final class EngineContest {
  /** What one 50 ms cut holds at box scale. */
  private static final int POSTS_PER_BATCH = 40;

  private static final Duration READ_FOR = Duration.ofSeconds(2);
  private static final String OURS = "engine";

  private final Dataset data;
  private final Readers readers;
  private final Figures figures;
  private final Batch bulk;
  private final List<Batch> live;

  EngineContest(Dataset data, Readers readers, Figures figures, int firstLive) {
    this.data = data;
    this.readers = readers;
    this.figures = figures;
    bulk = Batch.split(data, 0, firstLive, firstLive).getFirst();
    live = Batch.split(data, firstLive, data.posts.length, POSTS_PER_BATCH);
  }

  /** Runs each side in turn, and gives the four ratios against RocksDB's best setting for each. */
  Map<String, Double> run(Path folder, int repeats) {
    for (int i = 0; i < repeats; i++) {
      measure(OURS, folder, () -> new RowEngine(data, folder));
      for (RocksTuning tuning : RocksTuning.values()) {
        measure(tuning.label(), folder, () -> new RocksEngine(data, folder, tuning));
      }
    }
    Map<String, Double> ratios = new LinkedHashMap<>();
    for (String measure : List.of("bulk", "fanout", "pages")) {
      String name = "_" + measure + "_per_cpu_s";
      ratios.put(measure, figures.overall(OURS + name) / Collections.max(theirs(name)));
    }
    ratios.put(
        "bytes",
        Collections.min(theirs("_bytes_per_entry")) / figures.overall(OURS + "_bytes_per_entry"));
    return ratios;
  }

  private List<Double> theirs(String name) {
    return Arrays.stream(RocksTuning.values())
        .map(tuning -> figures.overall(tuning.label() + name))
        .toList();
  }

  private void measure(String side, Path folder, Supplier<Engine> opener) {
    try (Engine engine = opener.get()) {
      figures.add(
          side + "_bulk_per_cpu_s",
          bulk.entries() / cpuSeconds(engine, List.of(engine.bulkLoad(bulk))));
      figures.add(
          side + "_fanout_per_cpu_s",
          Batch.entries(live)
              / cpuSeconds(engine, live.parallelStream().map(engine::write).toList()));
      figures.add(
          side + "_bytes_per_entry",
          (double) Folders.bytes(folder) / (bulk.entries() + Batch.entries(live)));
      Cpu cpu = Cpu.ofThisProcess();
      long pages = readers.readAllOnce(engine) + readers.read(List.of(engine), READ_FOR);
      figures.add(side + "_pages_per_cpu_s", pages / cpu.seconds());
    }
    Folders.delete(folder);
  }

  private static double cpuSeconds(Engine engine, List<Runnable> writes) {
    System.gc(); // the encoding's garbage is not the engine's
    Cpu cpu = Cpu.ofThisProcess();
    writes.forEach(Runnable::run);
    engine.settle();
    return cpu.seconds();
  }
}
