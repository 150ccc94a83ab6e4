package feedshift.runtime.archive;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Lets only so many tasks at a time onto another executor. The others wait without a thread. */
final class LimitedExecutor implements Executor {
  private final Executor threads;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int free;

  LimitedExecutor(Executor threads, int limit) {
    this.threads = threads;
    free = limit;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (free == 0) {
      waiting.add(task);
      return;
    }
    free--;
    threads.execute(() -> {
      try {
        task.run();
      } finally {
        ended();
      }
    });
  }

  private synchronized void ended() {
    free++;
    if (!waiting.isEmpty()) {
      execute(waiting.remove());
    }
  }
}
