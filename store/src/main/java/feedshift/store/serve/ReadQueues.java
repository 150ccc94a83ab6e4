package feedshift.store.serve;

import feedshift.core.api.StoreApi;
import feedshift.engine.ColdRead;
import feedshift.runtime.Host;
import feedshift.runtime.Refused;
import feedshift.views.feeds.ReadBudget;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the reads that would hold others up off the network threads. Those that need the disk run
 * side by side, and so do the gathers of a caller that fills its thread. Those that exceed their
 * {@link ReadBudget} run one at a time, and so do those that exceed a larger one by their rows or
 * by void entries, so that they take three cores at most. Feeds take turns in each queue, and what
 * cannot keep up is refused to the feed that has the most waiting.
 */
final class ReadQueues {
  private static final int MOST_COLD_READS = 1024;

  /** They take a few milliseconds at most, so all of them end within the longest wait. */
  private static final int MOST_LONG_READS = 128;

  /** Each also holds a place at its gateway, which other reads need. */
  private static final int MOST_VERY_LONG_READS = 16;

  /** A caller gives a call up soon after, and the node's time is better spent on newer ones. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** By then a gateway has given the call up, and has repeated it if the read is still wanted. */
  private static final long AWAITED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Host host;
  private final CallerLoad load = new CallerLoad();
  private final Queue coldReads;
  private final Queue handedOver;
  private final Queue longReads;
  private final Queue veryLongReads;

  /** It has as many places as that of long reads, since only a row's first reader takes long. */
  private final Queue passingReads;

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
    handedOver =
        new Queue(
            MOST_COLD_READS,
            MOST_COLD_READS,
            "too many gathers wait for a core",
            times.labelValues("handed_over"));
    longReads =
        new Queue(1, MOST_LONG_READS, StoreApi.TOO_MANY_LONG_READS, times.labelValues("long"));
    veryLongReads =
        new Queue(1, MOST_VERY_LONG_READS, StoreApi.TOO_MANY_LONG_READS, times.labelValues("long"));
    passingReads =
        new Queue(1, MOST_LONG_READS, StoreApi.TOO_MANY_LONG_READS, times.labelValues("long"));
  }

  /**
   * Completes the answer at once from memory, or throws what the read throws. If the read turns out
   * to be cold or long, another thread starts it again and completes the answer either way.
   *
   * @param feed the same number for all reads of one feed
   */
  <R> void answer(long feed, Function<ReadBudget, R> read, CompletableFuture<R> answer) {
    long began = host.nanoTime();
    try {
      withinBudget(feed, budget -> ColdRead.fromMemory(() -> read.apply(budget)), read, answer);
      readsFromMemory.observe(Unit.nanosToSeconds(host.nanoTime() - began));
    } catch (ColdRead _) {
      coldReads.add(feed, () -> withinBudget(feed, read, read, answer), answer);
    }
  }

  /**
   * The same for a gather, which another thread also takes if the caller fills this one.
   *
   * @param admit throws what the gather would be refused with, so that it can wait for its cut
   */
  <R> void gather(int caller, Runnable admit, Supplier<R> gather, CompletableFuture<R> answer) {
    long began = host.nanoTime();
    if (host.cores() > 1 && load.fillsItsThread(caller, began)) {
      admit.run();
      handedOver.add(caller, () -> answer.complete(gather.get()), answer);
    } else {
      answer(caller, _ -> gather.get(), answer);
      load.spent(caller, began, host.nanoTime());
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
      long feed,
      Function<ReadBudget, R> attempt,
      Function<ReadBudget, R> read,
      CompletableFuture<R> answer) {
    try {
      answer.complete(attempt.apply(ReadBudget.usual()));
    } catch (ReadBudget.Exceeded exceeded) {
      if (exceeded.isVeryLong()) {
        queueAsVeryLong(feed, exceeded, read, answer);
      } else {
        longReads.add(feed, () -> readAsLong(feed, read, answer), answer);
      }
    }
  }

  private <R> void readAsLong(
      long feed, Function<ReadBudget, R> read, CompletableFuture<R> answer) {
    try {
      answer.complete(read.apply(ReadBudget.forLongRead()));
    } catch (ReadBudget.Exceeded exceeded) {
      queueAsVeryLong(feed, exceeded, read, answer);
    }
  }

  private <R> void queueAsVeryLong(
      long feed,
      ReadBudget.Exceeded why,
      Function<ReadBudget, R> read,
      CompletableFuture<R> answer) {
    if (why.isByPassing()) {
      passInTurns(feed, read, answer, host.nanoTime());
    } else {
      veryLongReads.add(feed, () -> answer.complete(read.apply(ReadBudget.unlimited())), answer);
    }
  }

  /**
   * Queues one turn of a read that has very many entries to pass. It goes on from where the last
   * turn of any call for that stretch ended, so a repeated call joins the work of the first.
   */
  private <R> void passInTurns(
      long feed, Function<ReadBudget, R> read, CompletableFuture<R> answer, long began) {
    Runnable turn =
        () -> {
          try {
            answer.complete(read.apply(ReadBudget.forTurn()));
          } catch (ReadBudget.Exceeded exceeded) {
            if (!exceeded.hasLeftItsPlace()) {
              // Its markers alone exceed a turn, or there is no room to remember it.
              answer.complete(read.apply(ReadBudget.unlimited()));
            } else if (host.nanoTime() - began < AWAITED_NANOS) {
              passInTurns(feed, read, answer, began);
            } else {
              throw exceeded;
            }
          }
        };
    // The reads that it has waited for may have made it cheap.
    passingReads.add(feed, turn, () -> answer.complete(read.apply(ReadBudget.usual())), answer);
  }

  private final class Queue {
    private record Task(Runnable read, Runnable ifLate, CompletableFuture<?> answer, long since) {}

    private final int mostRunning;
    private final int most;
    private final Refused refusal;
    private final DistributionDataPoint times;

    /** By feed, in the order of their turns. */
    private final SequencedMap<Long, ArrayDeque<Task>> waiting = new LinkedHashMap<>();

    private int size;
    private int running;

    Queue(int mostRunning, int most, String whyRefused, DistributionDataPoint times) {
      this.times = times;
      this.mostRunning = mostRunning;
      this.most = most;
      refusal = new Refused(Refused.Reason.OVERLOADED, whyRefused);
    }

    void add(long feed, Runnable read, CompletableFuture<?> answer) {
      add(
          feed,
          read,
          () -> {
            throw refusal;
          },
          answer);
    }

    /** After the longest wait, {@code ifLate} runs in the read's place. */
    void add(long feed, Runnable read, Runnable ifLate, CompletableFuture<?> answer) {
      Task displaced = admit(feed, new Task(read, ifLate, answer, host.nanoTime()));
      if (displaced != null) {
        displaced.answer.completeExceptionally(refusal);
      }
    }

    private synchronized @Nullable Task admit(long feed, Task task) {
      Task displaced = size == most ? displaceFor(feed) : null;
      size++;
      waiting.computeIfAbsent(feed, _ -> new ArrayDeque<>()).add(task);
      startNext();
      return displaced;
    }

    /**
     * Takes the last read of the feed that has the most waiting, unless that would be no fairer.
     */
    private Task displaceFor(long feed) {
      ArrayDeque<Task> own = waiting.get(feed);
      int least = own == null ? 2 : own.size() + 2;
      Task last =
          waiting.values().stream()
              .filter(tasks -> tasks.size() >= least)
              .max(Comparator.comparingInt(ArrayDeque::size))
              .orElseThrow(() -> refusal)
              .removeLast();
      size--;
      return last;
    }

    private void startNext() {
      if (running < mostRunning && !waiting.isEmpty()) {
        running++;
        Map.Entry<Long, ArrayDeque<Task>> turn = waiting.pollFirstEntry();
        Task next = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) {
          waiting.put(turn.getKey(), turn.getValue());
        }
        host.diskReaders().execute(() -> run(next));
      }
    }

    private void run(Task task) {
      try {
        (host.nanoTime() - task.since > LONGEST_WAIT_NANOS ? task.ifLate : task.read).run();
        times.observe(Unit.nanosToSeconds(host.nanoTime() - task.since));
      } catch (ReadBudget.Exceeded _) {
        task.answer.completeExceptionally(refusal);
      } catch (RuntimeException e) {
        task.answer.completeExceptionally(e);
      }
      synchronized (this) {
        running--;
        size--;
        startNext();
      }
    }
  }
}
