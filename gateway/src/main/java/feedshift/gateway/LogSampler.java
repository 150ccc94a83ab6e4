package feedshift.gateway;

import feedshift.core.ControlApi;
import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.core.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Keeps asking one data center's log how far its own events are saved. */
final class LogSampler {
  static final Duration PERIOD = Duration.ofMillis(300);

  private static final Duration TIMEOUT = Duration.ofMillis(800);
  private static final Duration LATE = Duration.ofMillis(150);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final int MAJORITY = Layout.RAFT_REPLICAS / 2 + 1;
  private static final int SAMPLES_KEPT = 16;

  /** For each partition, a position that holds all that was acknowledged before a time. */
  private record Sample(long nanos, long[] positions) {}

  private final GatewayNode node;
  private final Loop loop;
  private final Dc dc;
  private final Duration period;
  private final Runnable onSample;

  /** Oldest first. */
  private volatile List<Sample> samples = List.of();

  LogSampler(GatewayNode node, Loop loop, Dc dc, Runnable onSample) {
    this.node = node;
    this.loop = loop;
    this.dc = dc;
    // In a large cluster, two full sets of samples would be a third of a gateway's messages.
    period = PERIOD.plusMillis(dc == node.dc() ? 0 : node.layout().slackMillis() / 2);
    this.onSample = onSample;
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

  /** Call once, on the loop. */
  void sample() {
    Layout layout = node.layout();
    Sample sample = new Sample(node.host().nanoTime(), new long[layout.partitions()]);
    boolean isAbroad = dc != node.dc();
    Runnable answered = new Countdown(layout.partitions() + (isAbroad ? 1 : 0), () -> keep(sample));
    for (int number = 0; number < layout.partitions(); number++) {
      int partition = number;
      askMajority(
          layout.logReplicas(dc, partition),
          LogApi.SAVED,
          new LogApi.SavedQuery(partition),
          answers -> {
            sample.positions()[partition] =
                answers.stream().mapToLong(LogApi.Saved::homePosition).max().orElseThrow();
            answered.run();
          });
    }
    if (isAbroad) {
      // Events cross only in their home's cuts, so without its control that side is as good as
      // gone.
      askMajority(
          layout.nodes(dc, Role.CONTROL),
          ControlApi.VISIBLE,
          new ControlApi.VisibleQuery(Long.MAX_VALUE, null),
          _ -> answered.run());
    }
  }

  /** Asks a majority, and the last replica too if they are late. Each is asked until it answers. */
  private <Q, R> void askMajority(
      int[] replicas, Method<Q, R> method, Q query, Consumer<List<R>> onAnswers) {
    List<R> answers = new ArrayList<>();
    int first = loop.random().nextInt(replicas.length);
    for (int i = 0; i < MAJORITY; i++) {
      ask(replicas[(first + i) % replicas.length], method, query, answers, onAnswers);
    }
    int spare = replicas[(first + MAJORITY) % replicas.length];
    loop.schedule(LATE, () -> ask(spare, method, query, answers, onAnswers));
  }

  private <Q, R> void ask(
      int replica, Method<Q, R> method, Q query, List<R> answers, Consumer<List<R>> onAnswers) {
    if (answers.size() >= MAJORITY) {
      return;
    }
    loop.call(
        replica,
        method,
        query,
        TIMEOUT,
        answer -> {
          answers.add(answer);
          if (answers.size() == MAJORITY) {
            onAnswers.accept(answers);
          }
        },
        _ -> loop.schedule(RETRY, () -> ask(replica, method, query, answers, onAnswers)));
  }

  private void keep(Sample sample) {
    samples =
        Stream.concat(samples.stream(), Stream.of(sample))
            .skip(samples.size() < SAMPLES_KEPT ? 0 : 1)
            .toList();
    long took = node.host().nanoTime() - sample.nanos();
    loop.schedule(period.minusNanos(Math.min(period.toNanos(), took)), this::sample);
    onSample.run();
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
