package feedshift.host;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Keeps background threads out of the way. They get a small share of a busy core, and never none: a
 * thread that has no core holds up the JVM's safepoints and locks, for seconds.
 */
final class BackgroundPriority implements AutoCloseable {
  /** A tenth of a core that one other thread wants. */
  private static final int NICENESS = 10;

  private static final long LOOK_MILLIS = 100;

  private final ProcessorTimes times = new ProcessorTimes();
  private final Headroom headroom = new Headroom(times.read());
  private final ScheduledThreadPoolExecutor watch;

  @SuppressWarnings("FutureReturnValueIgnored") // the task is guarded
  BackgroundPriority(Threads threads) {
    watch =
        new ScheduledThreadPoolExecutor(
            1, threads.factory("headroom", () -> {}), new ThreadPoolExecutor.DiscardPolicy());
    watch.scheduleWithFixedDelay(
        () -> threads.guard(() -> headroom.look(times.read())),
        0,
        LOOK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  static void lowerThisThread() {
    Linux.demote(Linux.threadId(), NICENESS);
  }

  /** The optimizing compiler keeps its share of a core, but takes it from no thread on waking. */
  static void lowerCompiler() {
    Linux.threadsNamed("C2 Compiler").forEach(threadId -> Linux.demote(threadId, 0));
  }

  double roomForBackground() {
    return headroom.pace();
  }

  @Override
  public void close() {
    Threads.stop(watch);
  }
}
