package feedshift.host.net;

import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.core.config.NodeApi;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node may work with the release at the other end of a connection. Releases from
 * 0.2.0 to 0.9.3 all have one handshake, so a peer that has it is asked for its release. Safe on
 * any thread.
 */
public final class PeerReleases {
  /** Short enough for the connection that waits to outlast it. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Layout layout;
  private final ClusterVersion own;
  private final Supplier<Loop> newLoop;
  private @Nullable Loop loop;

  /** By node. All connections that open meanwhile share one question. */
  private final Map<Integer, CompletableFuture<String>> questions = new HashMap<>();

  PeerReleases(Layout layout, ClusterVersion own, Supplier<Loop> newLoop) {
    this.own = own;
    this.layout = layout;
    this.newLoop = newLoop;
  }

  /** Why the recorded version shuts a node out, or null. It also holds for open connections. */
  public @Nullable String whyShutOut(int node, ClusterVersion spoken) {
    ClusterVersion recorded = layout.version();
    return spoken.number() >= recorded.number()
        ? null
        : "the cluster has recorded version %s, and %s runs an older release: upgrade it"
            .formatted(recorded.release(), layout.nameOf(node));
  }

  /** Gives the reason why a new connection must not be used, or an empty text. */
  public CompletableFuture<String> objectionTo(int node, ClusterVersion spoken) {
    if (spoken == own) {
      return CompletableFuture.completedFuture("");
    }
    if (node == Transport.TOOL) {
      return CompletableFuture.completedFuture(
          "this command is older than the node: use that of release %s or later"
              .formatted(own.release()));
    }
    String why = whyShutOut(node, spoken);
    if (why != null || spoken != ClusterVersion.V0_9_3) {
      return CompletableFuture.completedFuture(why == null ? "" : why);
    }
    return askForRelease(node);
  }

  private synchronized CompletableFuture<String> askForRelease(int node) {
    CompletableFuture<String> open = questions.get(node);
    if (open != null && !open.isDone()) {
      return open;
    }
    CompletableFuture<String> objection = new CompletableFuture<>();
    questions.put(node, objection);
    if (loop == null) {
      loop = newLoop.get();
    }
    String name = layout.nameOf(node);
    loop.call(
        node,
        NodeApi.INFO,
        Method.NONE,
        TIMEOUT,
        info ->
            objection.complete(
                ClusterVersion.isTooOld(info.release())
                    ? "%s runs release %s, which is older than %s: see docs/upgrading.md"
                        .formatted(name, info.release(), ClusterVersion.OLDEST.release())
                    : ""),
        _ -> objection.complete(name + " has not said which release it runs"));
    return objection;
  }
}
