package feedshift.gateway.node;

import feedshift.core.api.Cut;
import feedshift.core.config.Dc;
import feedshift.gateway.routing.HubApi;
import feedshift.gateway.routing.Hubs;
import feedshift.gateway.routing.LogProbe;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Keeps asking one data center's log how far its own events are saved. */
final class LogSampler {
  private static final Duration PERIOD = Duration.ofMillis(300);
  private static final Duration HUB_TIMEOUT = Duration.ofMillis(700);
  private static final long DIRECT_AFTER_FAILURE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int SAMPLES_KEPT = 16;

  /** For each partition, a position that holds all that was acknowledged before a time. */
  private record Sample(long nanos, long[] positions) {}

  private final GatewayNode node;
  private final Loop loop;
  private final Dc dc;
  private final Duration period;
  private final LongConsumer onSample;
  private final LogProbe probe;
  private final int[] hubs;
  private int hubFailures;
  private long directUntil;

  /** Oldest first. */
  private volatile List<Sample> samples = List.of();

  /** {@code onSample} gets the number of events in each sample. */
  LogSampler(GatewayNode node, Loop loop, Dc dc, LongConsumer onSample) {
    this.node = node;
    this.loop = loop;
    this.dc = dc;
    // In a large cluster, two full sets of samples would be a third of a gateway's messages.
    period = PERIOD.plusMillis(dc == node.dc() ? 0 : node.layout().slackMillis() / 2);
    this.onSample = onSample;
    probe = new LogProbe(loop, node.layout(), dc, dc != node.dc());
    hubs = new Hubs(node.layout(), node.host().node()).forSamples();
    directUntil = node.host().nanoTime();
  }

  /** Whether the cut surely holds every event that was saved there before a time. Thread-safe. */
  boolean holdsAllBefore(long nanos, Cut cut) {
    for (Sample sample : samples) {
      if (sample.nanos() - nanos >= 0) {
        return holds(cut, sample);
      }
    }
    return false;
  }

  /** The time of the newest sample that the cut holds, if it holds any that is kept. */
  Optional<Long> newestHeldBy(Cut cut) {
    return samples.reversed().stream()
        .filter(sample -> holds(cut, sample))
        .findFirst()
        .map(Sample::nanos);
  }

  /** Call once, on the loop. */
  void sample() {
    long askedAt = node.host().nanoTime();
    if (hubs.length == 0 || askedAt - directUntil < 0) {
      probe.take(positions -> keep(new Sample(askedAt, positions), askedAt));
      return;
    }
    // Only this node's own probe can show that a data center is silent.
    loop.call(
        hubs[hubFailures % hubs.length],
        HubApi.SAMPLE,
        new HubApi.SampleQuery(dc),
        HUB_TIMEOUT,
        answer -> keep(new Sample(askedAt + answer.waitedNanos(), answer.positions()), askedAt),
        _ -> {
          hubFailures++;
          directUntil = node.host().nanoTime() + DIRECT_AFTER_FAILURE_NANOS;
          sample();
        });
  }

  private void keep(Sample sample, long askedAt) {
    samples =
        Stream.concat(samples.stream(), Stream.of(sample))
            .skip(samples.size() < SAMPLES_KEPT ? 0 : 1)
            .toList();
    long took = node.host().nanoTime() - askedAt;
    loop.schedule(period.minusNanos(Math.min(period.toNanos(), took)), this::sample);
    onSample.accept(Arrays.stream(sample.positions()).sum());
  }

  private boolean holds(Cut cut, Sample sample) {
    for (int partition = 0; partition < sample.positions().length; partition++) {
      if (cut.positions()[node.layout().stream(dc, partition)] < sample.positions()[partition]) {
        return false;
      }
    }
    return true;
  }
}
