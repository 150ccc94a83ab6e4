package feedshift.host.os;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Makes daemon threads whose failures crash the node. Threads start at once, because one started
 * later by a background thread would inherit its low priority.
 */
public record Threads(Consumer<Throwable> crash) {
  /** By default, Netty lets a stream of tasks keep a loop from its sockets for a second. */
  private static final long TASK_QUANTUM_MILLIS = 1;

  private static final long STOP_WAIT_SECONDS = 2;

  /** Runs a task where Netty would otherwise log its failure and carry on. */
  public void guard(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      crash.accept(e);
    }
  }

  /** Queues a guarded task, or drops it if the loop has stopped. */
  public void execute(EventLoop loop, Runnable task) {
    try {
      loop.execute(() -> guard(task));
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) {
        throw e;
      }
    }
  }

  /** Sets a timer for a guarded task, or drops it if the loop has stopped. */
  public Future<?> schedule(EventLoop loop, long nanos, Runnable task) {
    try {
      return loop.schedule(() -> guard(task), nanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) {
        throw e;
      }
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Its timers may be a millisecond late, since Java's selector rounds its waits up. */
  public EventLoop eventLoop(String name) {
    return eventLoop(name, NioIoHandler.newFactory());
  }

  /** On Linux its timers are good to the microsecond, and it takes only epoll's own channels. */
  public EventLoop exactEventLoop(String name) {
    return Epoll.isAvailable() ? eventLoop(name, EpollIoHandler.newFactory()) : eventLoop(name);
  }

  private EventLoop eventLoop(String name, IoHandlerFactory handlers) {
    EventLoop loop =
        new SingleThreadIoEventLoop(
            null,
            factory(name, () -> {}),
            handlers,
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MILLIS);
    loop.execute(() -> {});
    return loop;
  }

  public ThreadPoolExecutor pool(String name, int size, Runnable setUp) {
    ThreadPoolExecutor pool = lazyPool(name, size, setUp);
    pool.prestartAllCoreThreads();
    return pool;
  }

  /** A pool that only threads of normal priority use. */
  public ThreadPoolExecutor lazyPool(String name, int size, Runnable setUp) {
    return new ThreadPoolExecutor(
        size,
        size,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        factory(name, setUp),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** A pool that starts another thread rather than let a task wait. */
  public ThreadPoolExecutor growingPool(String name) {
    return new ThreadPoolExecutor(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        factory(name, () -> {}),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  public ThreadFactory factory(String name, Runnable setUp) {
    AtomicInteger made = new AtomicInteger();
    return body -> {
      Thread thread =
          new FastThreadLocalThread(
              () -> {
                setUp.run();
                body.run();
              },
              name + "-" + made.getAndIncrement());
      thread.setDaemon(true);
      thread.setUncaughtExceptionHandler((_, failure) -> crash.accept(failure));
      return thread;
    };
  }

  public static void stop(EventLoop loop) {
    var stopped = loop.shutdownGracefully(0, STOP_WAIT_SECONDS, TimeUnit.SECONDS);
    if (!loop.inEventLoop()) {
      stopped.awaitUninterruptibly(STOP_WAIT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Drops waiting tasks. Running ones are not interrupted, which would close their files. */
  public static void stop(ThreadPoolExecutor pool) {
    pool.shutdown();
    pool.getQueue().clear();
  }
}
