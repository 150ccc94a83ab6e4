package feedshift.host.client;

import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.host.net.Transport;
import feedshift.host.os.Threads;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Calls nodes from outside the cluster, as node -1. Safe on any thread. */
public final class ToolClient implements AutoCloseable {
  /** What a refusal's message says of a node that answers, but with an ended certificate. */
  public static final String CERTIFICATE_ENDED = "its certificate has ended";

  private final CompletableFuture<Throwable> ended = new CompletableFuture<>();
  private final Transport transport;
  private final NettyLoop loop;

  public ToolClient(Layout layout) {
    transport =
        new Transport(
            layout,
            Transport.TOOL,
            new Threads(ended::complete),
            ClusterVersion.NEWEST,
            own -> new NettyLoop(own, "releases"));
    loop = new NettyLoop(transport, "tool");
  }

  /** Waits for the answer, or throws {@link Refused}. */
  public <Q, R> R call(int node, Method<Q, R> method, Q request, Duration timeout) {
    CompletableFuture<R> outcome = new CompletableFuture<>();
    loop.call(node, method, request, timeout, outcome::complete, outcome::completeExceptionally);
    CompletableFuture.anyOf(outcome, ended).exceptionally(refusal -> refusal).join();
    return switch (outcome.state()) {
      case SUCCESS -> outcome.resultNow();
      case FAILED -> throw (Refused) outcome.exceptionNow();
      default -> throw new IllegalStateException("the client has stopped", ended.resultNow());
    };
  }

  @Override
  public void close() {
    ended.complete(new CancellationException("closed"));
    loop.close();
    transport.close();
  }
}
