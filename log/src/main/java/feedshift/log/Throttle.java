package feedshift.log;

/**
 * Slows ingest while the stores or the index lag. A pause follows each entry, in proportion to its
 * size, so an import slows down and ordinary writes hardly notice.
 */
final class Throttle {
  private static final long SLOW_LAG_MILLIS = 400;
  private static final long REFUSE_LAG_MILLIS = 1500;

  /** A lagging index slows ingest as much as this lag of the stores. */
  private static final long INDEX_BEHIND_LAG_MILLIS = 700;

  /** For each millisecond of lag too many, about half a millisecond for each MiB. */
  private static final double PAUSE_NANOS_PER_BYTE = 0.5;

  private static final long MAX_PAUSE_NANOS = 500_000_000;

  /** Shorter pauses add up until they are worth a timer. */
  private static final long MIN_PAUSE_NANOS = 2_000_000;

  private long resumeAt;

  Throttle(long now) {
    resumeAt = now;
  }

  static boolean refuses(long lagMillis) {
    return lagMillis > REFUSE_LAG_MILLIS;
  }

  void appended(long now, int bytes, long lagMillis, boolean indexBehind) {
    long excess = Math.max(lagMillis, indexBehind ? INDEX_BEHIND_LAG_MILLIS : 0) - SLOW_LAG_MILLIS;
    long pause = Math.clamp((long) (PAUSE_NANOS_PER_BYTE * excess * bytes), 0, MAX_PAUSE_NANOS);
    resumeAt = now + Math.max(0, resumeAt - now) + pause;
  }

  /** How long the next entry has to wait, or 0. */
  long pauseNanos(long now) {
    return resumeAt - now < MIN_PAUSE_NANOS ? 0 : resumeAt - now;
  }
}
