package feedshift.views.sort;

import feedshift.runtime.Pacer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task at a time beside its owner. A task that no thread has taken when the owner needs it
 * runs on the owner's own, so a full pool cannot deadlock, and the simulation never blocks. One
 * thread at a time may use it.
 */
public final class SecondThread {
  private final Executor threads;
  private final Pacer pacer;
  private final AtomicReference<@Nullable Runnable> untaken = new AtomicReference<>();

  /** Completes with the last task's failure, or with null. */
  private CompletableFuture<@Nullable RuntimeException> outcome =
      CompletableFuture.completedFuture(null);

  /** Takes the pacer that its tasks are to use. */
  public SecondThread(Executor threads, Pacer pacer) {
    this.threads = threads;
    this.pacer = pacer;
  }

  public Pacer pacer() {
    return pacer;
  }

  /** Starts a task, after a {@link #join} of the last one. */
  public void start(Runnable task) {
    join();
    CompletableFuture<@Nullable RuntimeException> own = new CompletableFuture<>();
    outcome = own;
    untaken.set(() -> {
      try {
        task.run();
        own.complete(null);
      } catch (RuntimeException e) {
        own.complete(e);
      }
    });
    threads.execute(this::runUntaken);
  }

  private void runUntaken() {
    Runnable task = untaken.getAndSet(null);
    if (task != null) {
      task.run();
    }
  }

  /** Waits for the last task, and throws what that threw. */
  public void join() {
    runUntaken();
    RuntimeException failure = outcome.join();
    if (failure != null) {
      throw failure;
    }
  }

  /** Drops a task that has not begun, and cleans up once none runs. It does not wait for that. */
  public void abandon(Runnable cleanUp) {
    if (untaken.getAndSet(null) != null) {
      outcome.complete(null);
    }
    if (outcome.isDone()) {
      cleanUp.run();
    } else {
      outcome = outcome.whenComplete((_, _) -> cleanUp.run());
    }
  }
}
