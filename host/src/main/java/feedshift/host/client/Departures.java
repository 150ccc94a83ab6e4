package feedshift.host.client;

import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides when a loop's requests leave. A packet costs a small machine far more than its bytes, so
 * a loop may send only so many a second. Below that rate requests leave at once. Above it, they
 * wait briefly and leave together, and those for one node share a packet, as do their answers.
 */
final class Departures {
  static final long NANOS_PER_PACKET = 120_000;
  static final int BURST_PACKETS = 32;

  private final Loop loop;
  private final LongSupplier clock;
  private List<Runnable> waiting = new ArrayList<>();

  /** When the packets sent so far will have been paid for. */
  private long paidAt = Long.MIN_VALUE;

  Departures(Loop loop, LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** Adds one connection's flush. */
  void add(Runnable flush) {
    if (waiting.isEmpty()) {
      long now = clock.getAsLong();
      if (paidAt > now) {
        loop.schedule(Duration.ofNanos(paidAt - now), this::depart);
      } else {
        loop.execute(this::depart);
      }
    }
    waiting.add(flush);
  }

  private void depart() {
    List<Runnable> leaving = waiting;
    waiting = new ArrayList<>();
    long now = clock.getAsLong();
    // The debt is capped, so that one wide scatter holds the next up only briefly.
    paidAt =
        Math.min(
            Math.max(paidAt, now - BURST_PACKETS * NANOS_PER_PACKET)
                + leaving.size() * NANOS_PER_PACKET,
            now + BURST_PACKETS / 2 * NANOS_PER_PACKET);
    leaving.forEach(Runnable::run);
  }
}
