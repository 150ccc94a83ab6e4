package feedshift.harness;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** How long each named call took, in the order in which they were timed. */
final class Timings {
  private static final int MOST_REPEATS = 101;
  private static final int LEAST_REPEATS = 5;
  private static final long ENOUGH_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Progress progress;
  private final Map<String, Double> millis = new LinkedHashMap<>();

  Timings(Progress progress) {
    this.progress = progress;
  }

  Map<String, Double> millis() {
    return millis;
  }

  void once(String name, Runnable work) {
    long started = System.nanoTime();
    work.run();
    record(name, System.nanoTime() - started);
  }

  /** Records the median of repeated calls. Each answer is checked, outside the timing. */
  void median(String name, Supplier<Answer> call, Consumer<Answer> check) {
    List<Long> nanos = new ArrayList<>();
    long end = System.nanoTime() + ENOUGH_NANOS;
    while (nanos.size() < LEAST_REPEATS
        || (nanos.size() < MOST_REPEATS && System.nanoTime() - end < 0)) {
      long started = System.nanoTime();
      Answer answer = call.get();
      nanos.add(System.nanoTime() - started);
      check.accept(answer.ok());
    }
    Collections.sort(nanos);
    record(name, nanos.get(nanos.size() / 2));
  }

  private void record(String name, long nanos) {
    millis.put(name, Math.round(nanos / 1e3) / 1e3);
    progress.say("  %s: %,.1f ms".formatted(name, nanos / 1e6));
  }
}
