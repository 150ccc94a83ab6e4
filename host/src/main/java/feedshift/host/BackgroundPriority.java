package feedshift.host;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps background threads on spare processor time while there is some, and gives them fair turns
 * while there is none, so that their work always ends. A process that may not raise a thread's
 * priority again keeps them at a fixed, lower share instead.
 */
final class BackgroundPriority implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundPriority.class);
  private static final long LOOK_MILLIS = 100;
  private static final long JUDGED_NANOS = TimeUnit.MILLISECONDS.toNanos(190);
  private static final long LOAN_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A thread starves if it gets less than this much of a core that it wants all the time. */
  private static final double LEAST_SPARE_SHARE = 0.1;

  /** With fair turns, less than this means that some other thread never leaves the core. */
  private static final double LEAST_FAIR_SHARE = 0.55;

  /** A quarter of a core that one other thread wants. */
  private static final int FIXED_NICENESS = 5;

  private final ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
  private final List<Watched> watched = new CopyOnWriteArrayList<>();
  private final ScheduledThreadPoolExecutor watchdog;
  private final Counter lentSeconds;
  private final boolean mayRaise;
  private boolean isLent;
  private long lentUntil;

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
          () -> threads.guard(this::look), 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      LOG.info(
          "Background work keeps a fixed low priority. With a nice limit of 20 it would yield more");
    }
  }

  /** Makes the calling thread a background thread. */
  void enroll() {
    int threadId = Linux.threadId();
    if (mayRaise) {
      watched.add(new Watched(threadId, Thread.currentThread().threadId()));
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
    long now = System.nanoTime();
    for (Watched thread : watched) {
      if (thread.isStarved(now)) {
        lentUntil = now + LOAN_NANOS;
        isLent = true;
      }
    }
    isLent &= lentUntil - now > 0;
    if (isLent) {
      lentSeconds.inc(LOOK_MILLIS / 1000.0);
    }
    watched.forEach(thread -> thread.follow(isLent ? Linux.Policy.BATCH : Linux.Policy.IDLE));
  }

  private final class Watched {
    private final int kernelId;
    private final long javaId;
    private Linux.@Nullable Policy policy;
    private boolean wasRunnable;
    private long since;
    private long cpuSince;

    Watched(int kernelId, long javaId) {
      this.kernelId = kernelId;
      this.javaId = javaId;
    }

    /** Judges it once it has been runnable at several looks in a row. */
    boolean isStarved(long now) {
      boolean isStillRunnable = wasRunnable;
      wasRunnable = Linux.isRunnable(kernelId);
      isStillRunnable &= wasRunnable;
      if (!wasRunnable || (isStillRunnable && now - since < JUDGED_NANOS)) {
        return false;
      }
      long cpu = clocks.getThreadCpuTime(javaId);
      double share = (double) (cpu - cpuSince) / (now - since);
      since = now;
      cpuSince = cpu;
      return isStillRunnable && share < (isLent ? LEAST_FAIR_SHARE : LEAST_SPARE_SHARE);
    }

    void follow(Linux.Policy wanted) {
      if (policy != wanted) {
        policy = wanted;
        Linux.setPolicy(kernelId, wanted);
      }
    }
  }
}
