package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.core.LogApi.Saved;
import feedshift.core.LogApi.SavedQuery;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps stale cuts from being shown. When control or a partition is down, the visible cut stands
 * still although it lacks saved events, so the gateway itself samples how far the log reaches.
 */
final class Freshness {
  private static final long PROMISE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final Duration PERIOD = Duration.ofMillis(300);
  private static final Duration RETRY = Duration.ofMillis(50);

  /** For each partition, a home position that holds all that was acknowledged before a time. */
  private record Sample(long nanos, long[] positions) {}

  private final GatewayNode node;
  private final Loop loop;
  private final Replicas<SavedQuery, Saved> replicas;

  /** The recent ones, oldest first. */
  private volatile List<Sample> samples = List.of();

  Freshness(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
    replicas = new Replicas<>(node, loop, new HedgeTimer(node.host(), loop), LogApi.SAVED);
  }

  /** Whether the cut surely holds every event saved here three seconds ago. Thread-safe. */
  boolean holdsAt(Cut cut) {
    for (Sample sample : samples) {
      if (isRecent(sample)) {
        return holds(cut, sample);
      }
    }
    return false;
  }

  /** Call once, on the shared loop. */
  void sample() {
    int partitions = node.layout().partitions();
    Sample sample = new Sample(node.host().nanoTime(), new long[partitions]);
    Runnable answered = new Countdown(partitions, () -> keep(sample));
    for (int partition = 0; partition < partitions; partition++) {
      ask(partition, sample, answered);
    }
  }

  private void ask(int partition, Sample sample, Runnable answered) {
    HedgedCall.majority(
        replicas,
        new Route(node.layout().logReplicas(node.dc(), partition)),
        loop.random().nextInt(Layout.RAFT_REPLICAS),
        new SavedQuery(partition),
        answers -> {
          sample.positions()[partition] =
              answers.stream().mapToLong(Saved::homePosition).max().orElseThrow();
          answered.run();
        },
        _ -> loop.schedule(RETRY, () -> ask(partition, sample, answered)));
  }

  private void keep(Sample sample) {
    List<Sample> kept = new ArrayList<>(samples);
    kept.add(sample);
    samples = kept.stream().filter(this::isRecent).toList();
    loop.schedule(PERIOD.minusNanos(Math.min(PERIOD.toNanos(), age(sample))), this::sample);
  }

  private boolean holds(Cut cut, Sample sample) {
    for (int partition = 0; partition < sample.positions().length; partition++) {
      if (cut.positions()[node.layout().stream(node.dc(), partition)]
          < sample.positions()[partition]) {
        return false;
      }
    }
    return true;
  }

  private boolean isRecent(Sample sample) {
    return age(sample) <= PROMISE_NANOS;
  }

  private long age(Sample sample) {
    return node.host().nanoTime() - sample.nanos();
  }
}
