package feedshift.client;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The threads on which requests run and time out. The JDK's {@code sendAsync} delivers its answers
 * on the common pool, whose threads may all be waiting for this client. Idle threads end.
 */
final class OwnThreads {
  private static final ExecutorService CALLS =
      Executors.newCachedThreadPool(daemons("feedshift-request"));
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, daemons("feedshift-timer"));

  static {
    TIMER.setRemoveOnCancelPolicy(true);
    TIMER.setKeepAliveTime(1, TimeUnit.MINUTES);
    TIMER.allowCoreThreadTimeOut(true);
  }

  private OwnThreads() {}

  /** After the timeout, the result is a {@link TimeoutException} and the call is interrupted. */
  static <T> CompletableFuture<T> call(Callable<T> call, Duration timeout) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Future<?> running =
        CALLS.submit(() -> {
          try {
            result.complete(call.call());
          } catch (Exception | Error e) {
            result.completeExceptionally(e);
          }
        });
    Future<?> alarm =
        TIMER.schedule(
            () -> result.completeExceptionally(new TimeoutException()) && running.cancel(true),
            TimeUnit.NANOSECONDS.convert(timeout),
            TimeUnit.NANOSECONDS);
    return result.whenComplete((value, failure) -> alarm.cancel(false));
  }

  private static ThreadFactory daemons(String name) {
    return task -> {
      Thread thread = new Thread(null, task, name, 0, false);
      thread.setDaemon(true);
      return thread;
    };
  }
}
