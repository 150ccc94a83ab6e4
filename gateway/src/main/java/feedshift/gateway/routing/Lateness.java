package feedshift.gateway.routing;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;

/**
 * The share of the last second in which a loop would have kept a request waiting. It shows a core
 * that the machine's host or a neighbour has taken, with or without traffic, on any kernel.
 */
final class Lateness {
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

  /** A selector rounds its waits up to a millisecond, and a busy loop has a queue. */
  private static final long LATE_NANOS = Duration.ofMillis(3).toNanos();

  private final boolean[] wasLate = new boolean[100];
  private final Host host;
  private final Loop loop;
  private long dueAt;
  private int place;
  private volatile int percent;

  Lateness(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
    loop.execute(() -> {
      dueAt = host.nanoTime();
      tick();
    });
  }

  /** Thread-safe. */
  int percent() {
    return percent;
  }

  /** The ticks that a stall has swallowed count too, so that it weighs by its length. */
  private void tick() {
    long now = host.nanoTime();
    dueAt += Math.max(0, now - dueAt - wasLate.length * TICK_NANOS);
    int late = percent;
    for (; now - dueAt >= 0; dueAt += TICK_NANOS) {
      place = (place + 1) % wasLate.length;
      late -= wasLate[place] ? 1 : 0;
      wasLate[place] = now - dueAt > LATE_NANOS;
      late += wasLate[place] ? 1 : 0;
    }
    percent = late;
    loop.schedule(Duration.ofNanos(dueAt - now), this::tick);
  }
}
