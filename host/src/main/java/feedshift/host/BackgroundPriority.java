package feedshift.host;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps background threads on spare processor time while there is some, and lends a thread fair
 * turns while it gets none, so that its work always ends. A process that may not raise a thread's
 * priority again keeps them at a fixed, lower share instead.
 */
final class BackgroundPriority implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundPriority.class);

  /** A quarter of a core that one other thread wants. */
  private static final int FIXED_NICENESS = 5;

  private record Watched(int threadId, Loans loans) {}

  private final List<Watched> watched = new CopyOnWriteArrayList<>();
  private final ScheduledThreadPoolExecutor watchdog;
  private final Counter lentSeconds;
  private final boolean mayRaise;

  @SuppressWarnings("FutureReturnValueIgnored") // the task is guarded
  BackgroundPriority(Threads threads, PrometheusRegistry metrics) {
    lentSeconds =
        Counter.builder()
            .name("feedshift_background_starved_seconds_total")
            .help("Time in which background work took fair turns, for want of spare processor time")
            .withoutExemplars()
            .register(metrics);
    watchdog =
        new ScheduledThreadPoolExecutor(
            1, threads.factory("priority", () -> {}), new ThreadPoolExecutor.DiscardPolicy());
    mayRaise = mayRaise(threads);
    if (mayRaise) {
      watchdog.scheduleWithFixedDelay(
          () -> threads.guard(this::look), 0, Loans.LOOK_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      LOG.info(
          "Background work keeps a fixed low priority. With a nice limit of 20 it would yield more");
    }
  }

  /** Makes a thread of this process a background thread. */
  void enroll(int threadId) {
    if (mayRaise) {
      Linux.setPolicy(threadId, Linux.Policy.IDLE);
      watched.add(new Watched(threadId, new Loans()));
    } else {
      Linux.setPolicy(threadId, Linux.Policy.BATCH);
      Linux.setNiceness(threadId, FIXED_NICENESS);
    }
  }

  @Override
  public void close() {
    Threads.stop(watchdog);
  }

  /** Tries it on a sleeping thread that nothing else needs. */
  private static boolean mayRaise(Threads threads) {
    CompletableFuture<Integer> threadId = new CompletableFuture<>();
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    threads
        .factory("priority-trial", () -> threadId.complete(Linux.threadId()))
        .newThread(outcome::join)
        .start();
    outcome.complete(
        Linux.setPolicy(threadId.join(), Linux.Policy.IDLE)
            && Linux.setPolicy(threadId.join(), Linux.Policy.BATCH));
    return outcome.join();
  }

  private void look() {
    boolean isAnyLent = false;
    for (Watched thread : watched) {
      int id = thread.threadId();
      boolean wasLent = thread.loans().isLent();
      thread.loans().look(Linux.isRunnable(id), () -> Linux.cpuNanos(id));
      boolean isLent = thread.loans().isLent();
      if (isLent != wasLent) {
        Linux.setPolicy(id, isLent ? Linux.Policy.BATCH : Linux.Policy.IDLE);
      }
      isAnyLent |= isLent;
    }
    if (isAnyLent) {
      lentSeconds.inc(Loans.LOOK_MILLIS / 1000.0);
    }
  }
}
