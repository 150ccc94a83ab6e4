package feedshift.host.net;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.host.os.Linux;
import feedshift.host.os.Threads;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The latency injected into a store node's connects and reads. It has a thread of its own, because
 * a selector rounds its waits up to whole milliseconds.
 */
public final class StoreLatency implements AutoCloseable {
  private final long micros;
  private final ScheduledThreadPoolExecutor timer;

  public StoreLatency(ClusterConfig config, ClusterConfig.Node node, Threads threads) {
    micros =
        Math.max(
            node.roles().contains(Role.LIST) ? config.listLatencyMicros() : 0,
            node.roles().contains(Role.ROW) ? config.rowLatencyMicros() : 0);
    timer =
        new ScheduledThreadPoolExecutor(
            1,
            threads.factory("store-latency", Linux::sharpenThreadTimers),
            new ThreadPoolExecutor.DiscardPolicy());
    if (isInjected()) {
      timer.prestartCoreThread();
    }
  }

  public boolean isInjected() {
    return micros > 0;
  }

  /** Runs a short task once the latency has passed. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void after(Runnable task) {
    if (isInjected()) {
      timer.schedule(task, micros, TimeUnit.MICROSECONDS);
    } else {
      task.run();
    }
  }

  @Override
  public void close() {
    Threads.stop(timer);
  }
}
