package feedshift.harness;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Blocking waits for the parts of a run that are not timed request by request. */
public final class Threads {
  private Threads() {}

  public static void sleep(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RunFailed("interrupted", e);
    }
  }

  /** Runs each task on a thread of its own. The first failure stops the rest. */
  public static void runAll(List<Runnable> tasks) {
    ExecutorService threads =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
    try {
      var done = new ExecutorCompletionService<Boolean>(threads);
      for (Runnable task : tasks) {
        var _ = done.submit(task, true);
      }
      for (int i = 0; i < tasks.size(); i++) {
        done.take().get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new RunFailed("a worker failed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RunFailed("interrupted", e);
    } finally {
      threads.shutdownNow();
    }
  }
}
