package feedshift.store.apply;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives lists of headers to their sorter in order, on a thread of its own. In a long replay the
 * sorter is busy for seconds at a time, and the fetch and its saves would wait for that. Safe on
 * any thread.
 */
final class HeaderQueue implements AutoCloseable {
  /** A thread is woken once this part of the queue is full. */
  private static final int WAKING_PART = 64;

  private final Consumer<byte[]> sorter;
  private final Runnable closeSorter;
  private final Executor threads;
  private final long mostBytes;
  private final Queue<byte[]> lists = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicBoolean hasTask = new AtomicBoolean();
  private final ReentrantLock sorting = new ReentrantLock();
  private volatile @Nullable RuntimeException failure;
  private volatile boolean isClosed;

  /** Past {@code mostBytes}, a caller waits for the sorter. */
  HeaderQueue(Consumer<byte[]> sorter, Runnable closeSorter, Executor threads, long mostBytes) {
    this.sorter = sorter;
    this.closeSorter = closeSorter;
    this.threads = threads;
    this.mostBytes = mostBytes;
  }

  /** Throws what the sorter has thrown for an earlier list. */
  void add(byte[] list) {
    lists.add(list);
    long queued = bytes.addAndGet(list.length);
    if (queued > mostBytes || failure != null) {
      flush();
    } else if (queued > mostBytes / WAKING_PART && hasTask.compareAndSet(false, true)) {
      threads.execute(() -> {
        drain();
        hasTask.set(false);
      });
    }
  }

  /** Returns once the sorter has all lists that were added before, or throws its failure. */
  void flush() {
    drain();
    RuntimeException thrown = failure;
    if (thrown != null) {
      throw thrown;
    }
  }

  private void drain() {
    sorting.lock();
    try {
      while (!isClosed && failure == null && !lists.isEmpty()) {
        byte[] list = lists.remove();
        bytes.addAndGet(-list.length);
        sorter.accept(list);
      }
    } catch (RuntimeException e) {
      failure = e;
    } finally {
      sorting.unlock();
    }
    if (isClosed) {
      close();
    }
  }

  /** Closes the sorter, or leaves that to a thread that is using it. It never waits. */
  @Override
  public void close() {
    isClosed = true;
    if (sorting.tryLock()) {
      try {
        lists.clear();
        closeSorter.run();
      } finally {
        sorting.unlock();
      }
    }
  }
}
