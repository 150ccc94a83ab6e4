package feedshift.simulation;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs many seeds: {@code Sweep FIRST COUNT THREADS}. A single seed also prints its diary. */
final class Sweep {
  private final Map<String, Long> counts = new TreeMap<>();
  private final AtomicLong traces = new AtomicLong();
  private int passed;
  private int failed;

  private Sweep() {}

  public static void main(String[] args) {
    long first = Long.parseLong(args[0]);
    int count = args.length > 1 ? Integer.parseInt(args[1]) : 1;
    int threads =
        args.length > 2 ? Integer.parseInt(args[2]) : Runtime.getRuntime().availableProcessors();
    Sweep sweep = new Sweep();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (long seed = first; seed < first + count; seed++) {
        long next = seed;
        pool.execute(() -> sweep.run(next, count == 1));
      }
    }
    sweep.counts.forEach((what, times) -> System.out.printf("%,12d  %s%n", times, what));
    System.out.printf(
        "%d of %d seeds passed, with trace %016x%n", sweep.passed, count, sweep.traces.get());
    System.exit(sweep.passed == count ? 0 : 1);
  }

  private void run(long seed, boolean printsDiary) {
    Diary diary;
    try {
      Trial trial = Trial.random(seed);
      traces.addAndGet(trial.world.traceHash());
      diary = trial.cluster.diary;
      record(diary, null);
    } catch (Trial.Failure failure) {
      diary = failure.diary;
      record(diary, failure);
      if (printsDiary) {
        failure.getCause().printStackTrace(System.out);
      }
    }
    if (printsDiary) {
      System.out.println(diary.text());
    }
  }

  private synchronized void record(Diary diary, Trial.@Nullable Failure failure) {
    diary.counts().forEach((what, times) -> counts.merge(what, times, Long::sum));
    if (failure == null) {
      passed++;
    } else {
      failed++;
      System.out.println(failure.getMessage());
    }
    if ((passed + failed) % 500 == 0) {
      System.out.printf("so far %d passed and %d failed%n", passed, failed);
    }
  }
}
