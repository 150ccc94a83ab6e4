package feedshift.core.watch;

import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells an abandoned data center's gateways to stop, over whatever link is left. Each node of the
 * survivor calls the other side's nodes in turn, and each of those passes the word on.
 */
public final class AbandonmentNotices {
  /** The survivor's state, across the link. A side that has missed an upgrade must stop too. */
  private static final Method<DcState, Method.None> ABANDONED =
      Method.of(213, "abandoned", DcState.class, Method.None.class).forAnyRelease();

  /** The same, on its way to the gateways. */
  static final Method<DcState, Method.None> PASSED_ON =
      Method.of(214, "heard_abandoned", DcState.class, Method.None.class);

  private final Loop loop;
  private final Layout layout;
  private final Dc other;
  private int turn;

  public AbandonmentNotices(Host host, Loop loop, Layout layout) {
    this.loop = loop;
    this.layout = layout;
    other = layout.node(host.node()).dc().other();
    turn = host.node();
  }

  /** Call once on each node. */
  public static void passOn(Host host, Loop loop, Layout layout) {
    ClusterConfig.Node own = layout.node(host.node());
    host.serve(
        ABANDONED,
        (_, survivor) -> {
          loop.execute(() -> {
            for (int gateway : layout.nodes(own.dc(), Role.GATEWAY)) {
              loop.send(gateway, PASSED_ON, survivor);
            }
          });
          return CompletableFuture.completedFuture(Method.NONE);
        });
  }

  /** Tells the next node, if this state has abandoned its data center. Call on the loop. */
  public void sendNext(DcState own) {
    if (!own.isServing() || !DcState.isAbandoned(own.peerLineage())) {
      return;
    }
    int[] nodes =
        Stream.of(Role.GATEWAY, Role.LOG, Role.CONTROL)
            .flatMapToInt(role -> Arrays.stream(layout.nodes(other, role)))
            .distinct()
            .toArray();
    if (nodes.length > 0) {
      turn = (turn + 1) % nodes.length;
      loop.send(nodes[turn], ABANDONED, own.abridged());
    }
  }
}
