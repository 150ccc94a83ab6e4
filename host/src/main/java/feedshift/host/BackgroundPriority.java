package feedshift.host;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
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
 * Keeps background threads out of the way. They get a small share of a busy core. On a node that
 * nobody waits for, they get only idle cores, except for {@link Loans}. That would not do
 * elsewhere: a thread that has no core holds up the JVM's safepoints and locks, for seconds.
 */
final class BackgroundPriority implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundPriority.class);

  /** A tenth of a core that one other thread wants. */
  static final int NICENESS = 10;

  private final List<Watched> watched = new CopyOnWriteArrayList<>();
  private final ProcessorTimes times = new ProcessorTimes();
  private final Headroom headroom = new Headroom(times.read());
  private final ScheduledThreadPoolExecutor watchdog;
  private final Counter lentSeconds;
  private final boolean mayRaise;
  private volatile boolean isOnStandby;
  private volatile @Nullable ProcessThreads process;

  @SuppressWarnings("FutureReturnValueIgnored") // the task is guarded
  BackgroundPriority(Threads threads, PrometheusRegistry metrics) {
    lentSeconds =
        Counter.builder()
            .name("feedshift_background_starved_seconds_total")
            .help("Time in which a backfill left the idle priority, for want of idle cores")
            .withoutExemplars()
            .register(metrics);
    watchdog =
        new ScheduledThreadPoolExecutor(
            1, threads.factory("priority", () -> {}), new ThreadPoolExecutor.DiscardPolicy());
    mayRaise = mayRaise(threads);
    watchdog.scheduleWithFixedDelay(
        () -> threads.guard(this::look), 0, Loans.LOOK_MILLIS, TimeUnit.MILLISECONDS);
    if (!mayRaise) {
      LOG.info(
          "A backfill keeps a fixed low priority. With a nice limit of 20 it would yield more");
    }
  }

  /** Makes a thread of this process a background thread. */
  void enroll(int threadId) {
    watch(threadId, NICENESS);
  }

  /** For a node that has the process to itself: has the JVM's threads yield too. */
  void takeOverProcess() {
    Linux.threadsNamed(ProcessThreads.OPTIMIZER).forEach(threadId -> watch(threadId, 0));
    process = new ProcessThreads(id -> watched.stream().anyMatch(one -> one.threadId == id));
  }

  /** The thread has this niceness on a machine of its own. */
  private void watch(int threadId, int niceness) {
    Linux.demote(threadId, Linux.Policy.BATCH, niceness);
    watched.add(new Watched(threadId, niceness));
  }

  /** Has no effect if the process may not raise a thread's priority again. */
  void setStandby(boolean isOnStandby) {
    boolean ends = this.isOnStandby && !isOnStandby;
    this.isOnStandby = isOnStandby && mayRaise;
    if (ends) {
      // Reads are on their way, and cannot wait for the next look.
      watchdog.execute(this::setProcess);
    }
  }

  double roomForBackground() {
    return headroom.pace();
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
        Linux.demote(threadId.join(), Linux.Policy.IDLE, 0)
            && Linux.demote(threadId.join(), Linux.Policy.BATCH, 0));
    return outcome.join();
  }

  private void look() {
    headroom.look(times.read());
    watched.forEach(Watched::look);
    setProcess();
    if (isOnStandby && watched.stream().anyMatch(thread -> thread.loans.isLent())) {
      lentSeconds.inc(Loans.LOOK_MILLIS / 1000.0);
    }
  }

  private void setProcess() {
    ProcessThreads others = process;
    if (others != null) {
      others.setYielding(isOnStandby && headroom.isShared());
    }
  }

  private record Share(Linux.Policy policy, int niceness) {
    static final Share IDLE = new Share(Linux.Policy.IDLE, NICENESS);
    static final Share LOW = new Share(Linux.Policy.BATCH, NICENESS);
  }

  private final class Watched {
    private final int threadId;
    private final Share alone;
    private final Loans loans = new Loans();
    private Share share;

    Watched(int threadId, int niceness) {
      this.threadId = threadId;
      alone = new Share(Linux.Policy.BATCH, niceness);
      share = alone;
    }

    void look() {
      loans.look(isOnStandby && Linux.isRunnable(threadId), () -> Linux.cpuNanos(threadId));
      Share busy = headroom.isShared() && mayRaise ? Share.LOW : alone;
      Share wanted = !isOnStandby ? busy : loans.isLent() ? Share.LOW : Share.IDLE;
      if (!share.equals(wanted)) {
        share = wanted;
        Linux.demote(threadId, share.policy(), share.niceness());
      }
    }
  }
}
