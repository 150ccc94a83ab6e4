package feedshift.store;

import feedshift.core.StoreApi;
import feedshift.engine.ColdRead;
import feedshift.runtime.Host;
import feedshift.runtime.Refused;
import feedshift.views.feeds.ReadBudget;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps the reads that would hold others up off the network threads. Those that need the disk run
 * side by side. Those that exceed their {@link ReadBudget} run one at a time, so that they take one
 * core at most. What cannot keep up is refused.
 */
final class ReadQueues {
  private static final int MOST_COLD_READS = 1024;

  /** Each also holds a place at its gateway, which other reads need. */
  private static final int MOST_LONG_READS = 16;

  /** A caller gives a call up soon after, and the node's time is better spent on newer ones. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private final Host host;
  private final Queue coldReads;
  private final Queue longReads;
  private final DistributionDataPoint readsFromMemory;
  private final DistributionDataPoint waitsForCuts;

  ReadQueues(Host host) {
    this.host = host;
    Histogram times =
        Histogram.builder()
            .name("feedshift_store_read_seconds")
            .help("How long reads took on this node: by the way that they took")
            .labelNames("way")
            .classicOnly()
            .classicExponentialUpperBounds(0.0005, 2, 9)
            .withoutExemplars()
            .register(host.metrics());
    waitsForCuts = times.labelValues("cut");
    readsFromMemory = times.labelValues("memory");
    coldReads =
        new Queue(
            MOST_COLD_READS,
            MOST_COLD_READS,
            "too many reads wait for the disk",
            times.labelValues("disk"));
    longReads =
        new Queue(1, MOST_LONG_READS, StoreApi.TOO_MANY_LONG_READS, times.labelValues("long"));
  }

  /**
   * Completes the answer at once from memory, or throws what the read throws. If the read turns out
   * to be cold or long, another thread starts it again and completes the answer either way.
   */
  <R> void answer(Function<ReadBudget, R> read, CompletableFuture<R> answer) {
    long began = host.nanoTime();
    try {
      withinBudget(budget -> ColdRead.fromMemory(() -> read.apply(budget)), read, answer);
      readsFromMemory.observe(Unit.nanosToSeconds(host.nanoTime() - began));
    } catch (ColdRead _) {
      coldReads.add(() -> withinBudget(read, read, answer), answer);
    }
  }

  /** Times a read that has come before its cut. */
  void timeWaitForCut(CompletableFuture<?> answer) {
    long since = host.nanoTime();
    var _ =
        answer.whenComplete(
            (_, _) -> waitsForCuts.observe(Unit.nanosToSeconds(host.nanoTime() - since)));
  }

  private <R> void withinBudget(
      Function<ReadBudget, R> attempt, Function<ReadBudget, R> read, CompletableFuture<R> answer) {
    try {
      answer.complete(attempt.apply(ReadBudget.usual()));
    } catch (ReadBudget.Exceeded _) {
      longReads.add(() -> answer.complete(read.apply(ReadBudget.unlimited())), answer);
    }
  }

  private final class Queue {
    private record Task(Runnable read, CompletableFuture<?> answer, long since) {}

    private final int mostRunning;
    private final int most;
    private final Refused refusal;
    private final DistributionDataPoint times;
    private final ArrayDeque<Task> waiting = new ArrayDeque<>();
    private int running;

    Queue(int mostRunning, int most, String whyRefused, DistributionDataPoint times) {
      this.times = times;
      this.mostRunning = mostRunning;
      this.most = most;
      refusal = new Refused(Refused.Reason.OVERLOADED, whyRefused);
    }

    synchronized void add(Runnable read, CompletableFuture<?> answer) {
      if (running + waiting.size() == most) {
        throw refusal;
      }
      waiting.add(new Task(read, answer, host.nanoTime()));
      startNext();
    }

    private void startNext() {
      if (running < mostRunning && !waiting.isEmpty()) {
        running++;
        Task next = waiting.remove();
        host.diskReaders().execute(() -> run(next));
      }
    }

    private void run(Task task) {
      try {
        if (host.nanoTime() - task.since > LONGEST_WAIT_NANOS) {
          throw refusal;
        }
        task.read.run();
        times.observe(Unit.nanosToSeconds(host.nanoTime() - task.since));
      } catch (RuntimeException e) {
        task.answer.completeExceptionally(e);
      }
      synchronized (this) {
        running--;
        startNext();
      }
    }
  }
}
