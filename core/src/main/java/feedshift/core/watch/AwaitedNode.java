package feedshift.core.watch;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway's 503 name the silent node for which a restarted Raft replica waits, and the
 * command that ends the wait. The waiting node tells the gateways itself, since control may be down
 * too.
 */
public final class AwaitedNode {
  static final Method<Notice, Method.None> NOTICE =
      Method.of(9, "awaited-node", Notice.class, Method.None.class);

  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final long HEEDED_NANOS = PERIOD.multipliedBy(2).toNanos();

  record Notice(int silent) {}

  private record Heard(String advice, long atNanos) {}

  private final Host host;
  private volatile @Nullable Heard heard;

  /** Starts to listen, on a gateway. */
  public AwaitedNode(Host host, Layout layout) {
    this.host = host;
    host.serve(
        NOTICE,
        (_, notice) -> {
          if (layout.knows(notice.silent())) {
            heard =
                new Heard(advice(layout.config(), layout.nameOf(notice.silent())), host.nanoTime());
          }
          return CompletableFuture.completedFuture(Method.NONE);
        });
  }

  /** What an operator should do, or null if no replica waits. Safe on any thread. */
  public @Nullable String advice() {
    Heard last = heard;
    return last == null || host.nanoTime() - last.atNanos() > HEEDED_NANOS ? null : last.advice();
  }

  public static String advice(ClusterConfig config, String silent) {
    String remedy =
        config.runsLocally()
            ? "Run: feedshift local start " + silent
            : "Start it. If its machine is gone, run: feedshift nodes replace "
                + silent
                + " --host NEW_HOST";
    return "A restarted node waits for " + silent + ", which is silent. " + remedy;
  }

  /** From now on, tells this data center's gateways whenever this node awaits another. */
  public static void announce(Host host, Loop loop, Layout layout, Supplier<int[]> awaited) {
    Dc dc = layout.node(host.node()).dc();
    loop.execute(() ->
        loop.every(
            PERIOD,
            () -> {
              int[] silent = awaited.get();
              if (silent.length > 0) {
                for (int gateway : layout.nodes(dc, Role.GATEWAY)) {
                  loop.send(gateway, NOTICE, new Notice(silent[0]));
                }
              }
            }));
  }
}
