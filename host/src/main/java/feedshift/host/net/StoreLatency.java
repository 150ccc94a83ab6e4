package feedshift.host.net;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.host.os.Threads;
import io.netty.channel.EventLoop;

/** The latency injected into a store node's connects and reads. */
public final class StoreLatency {
  private final long nanos;
  private final Threads threads;

  public StoreLatency(ClusterConfig config, ClusterConfig.Node node, Threads threads) {
    this.threads = threads;
    long micros =
        Math.max(
            node.roles().contains(Role.LIST) ? config.listLatencyMicros() : 0,
            node.roles().contains(Role.ROW) ? config.rowLatencyMicros() : 0);
    nanos = 1000 * micros;
  }

  public boolean isInjected() {
    return nanos > 0;
  }

  /** Runs a task once the latency has passed, on one of {@link Threads#exactEventLoop}. */
  public void after(EventLoop loop, Runnable task) {
    if (isInjected()) {
      var _ = threads.schedule(loop, nanos, task);
    } else {
      threads.execute(loop, task);
    }
  }
}
