package feedshift.client;

import java.time.Duration;
import java.util.List;

/**
 * How much one request takes. Buffers hide how far an upload has come, so a thin link looks like a
 * frozen gateway until a smaller request gets through. Thread-safe.
 */
final class WriteSize {
  static final int MAX_EVENTS = 10_000;

  private static final int MAX_BYTES = 8 << 20;
  private static final int MAX_EVENT_BYTES = 1 << 20;
  private static final int LEAST_BYTES = 16 << 10;
  private static final int SHRINKAGE = 8;

  private final Duration attemptTimeout;
  private volatile int mostBytes = MAX_BYTES;
  private volatile int ceiling = MAX_BYTES;

  WriteSize(Duration attemptTimeout) {
    this.attemptTimeout = attemptTimeout;
  }

  /**
   * No valid event comes near this size. Its upload could time out or be cut off again and again,
   * which would fail the events around it, so it is never sent.
   */
  static boolean isOversized(Event event) {
    return event.json().length > MAX_EVENT_BYTES;
  }

  /** How many of the first events fit one request; at least one. */
  int fitting(List<Event> events) {
    long bytes = 0;
    int count = 0;
    for (Event event : events) {
      bytes += event.json().length + 1;
      boolean fits = bytes <= Math.min(mostBytes, ceiling) && !isOversized(event);
      if (count == MAX_EVENTS || (count > 0 && !fits)) {
        break;
      }
      count++;
    }
    return count;
  }

  synchronized void timedOut(int bytes) {
    if (bytes > LEAST_BYTES) {
      mostBytes = Math.max(LEAST_BYTES, Math.min(mostBytes, bytes / SHRINKAGE));
    }
  }

  /** A proxy's limit is lower than the gateway's, and will stay so. */
  synchronized void wasTooLarge(int bytes) {
    ceiling = Math.min(ceiling, bytes / 2);
  }

  synchronized void saved(int bytes, Duration took) {
    if (took.compareTo(attemptTimeout.dividedBy(4)) < 0) {
      mostBytes = Math.max(mostBytes, (int) Math.min(2L * bytes, MAX_BYTES));
    }
  }
}
