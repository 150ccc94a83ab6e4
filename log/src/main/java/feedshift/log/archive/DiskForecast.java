package feedshift.log.archive;

import java.time.Duration;
import java.util.ArrayDeque;

/** Says how long free space lasts, from the growth over the last hour. Safe on any thread. */
public final class DiskForecast {
  private static final long WINDOW_NANOS = Duration.ofHours(1).toNanos();

  private record Sample(long nanos, long usedBytes) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  public synchronized void note(long nanos, long usedBytes) {
    samples.add(new Sample(nanos, usedBytes));
    while (nanos - samples.getFirst().nanos() > WINDOW_NANOS) {
      samples.removeFirst();
    }
  }

  /** Infinite while nothing grows. */
  public synchronized double secondsLeft(long freeBytes) {
    if (freeBytes <= 0) {
      return 0;
    }
    long growth =
        samples.isEmpty() ? 0 : samples.getLast().usedBytes() - samples.getFirst().usedBytes();
    return growth <= 0
        ? Double.POSITIVE_INFINITY
        : (samples.getLast().nanos() - samples.getFirst().nanos()) / 1e9 * freeBytes / growth;
  }
}
