package feedshift.log;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;

/**
 * Slows ingest while the stores or the index lag. A pause follows each entry, in proportion to its
 * size, so an import slows down and ordinary writes hardly notice.
 */
final class IngestThrottle {
  private static final long SLOW_LAG_MILLIS = 400;
  private static final long REFUSE_LAG_MILLIS = 1500;

  /** A lagging index slows ingest as much as this lag of the stores. */
  private static final long INDEX_BEHIND_LAG_MILLIS = 700;

  /** For each millisecond of lag too many, about half a millisecond for each MiB. */
  private static final double PAUSE_NANOS_PER_BYTE = 0.5;

  private static final long MAX_PAUSE_NANOS = 500_000_000;

  /** Shorter pauses add up until they are worth a timer. */
  private static final long MIN_PAUSE_NANOS = 2_000_000;

  private final Host host;
  private final Loop loop;
  private final Runnable onResume;
  private long resumeAt;
  private boolean hasTimer;

  IngestThrottle(Host host, Loop loop, Runnable onResume) {
    this.host = host;
    this.loop = loop;
    this.onResume = onResume;
    resumeAt = host.nanoTime();
  }

  static boolean refuses(long lagMillis) {
    return lagMillis > REFUSE_LAG_MILLIS;
  }

  void appended(int bytes, long lagMillis, boolean indexBehind) {
    long excess = Math.max(lagMillis, indexBehind ? INDEX_BEHIND_LAG_MILLIS : 0) - SLOW_LAG_MILLIS;
    pause(PAUSE_NANOS_PER_BYTE * excess * bytes);
  }

  /** Whether the next entry has to wait. If so, {@code onResume} runs when the pause is over. */
  boolean isPaused() {
    long left = resumeAt - host.nanoTime();
    if (left >= MIN_PAUSE_NANOS && !hasTimer) {
      hasTimer = true;
      loop.schedule(
          Duration.ofNanos(left),
          () -> {
            hasTimer = false;
            onResume.run();
          });
    }
    return left >= MIN_PAUSE_NANOS;
  }

  void pause(double nanos) {
    long now = host.nanoTime();
    resumeAt = now + Math.max(0, resumeAt - now) + Math.clamp((long) nanos, 0, MAX_PAUSE_NANOS);
  }
}
