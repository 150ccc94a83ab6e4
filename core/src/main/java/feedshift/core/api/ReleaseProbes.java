package feedshift.core.api;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import feedshift.runtime.Host;
import feedshift.runtime.Method;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * The calls by which a node of release 0.9.3 asks whether its peers have some feature. All that may
 * run beside it have, so the answers are constants. They can go when that release may no longer run
 * beside this one.
 */
public final class ReleaseProbes {
  static final Method<Method.None, Method.None> KEEPS_ERAS =
      Method.of(171, "keeps_eras", Method.None.class, Method.None.class);
  static final Method<Method.None, Method.None> KNOWS_IMPLIED_DELETES =
      Method.of(238, "knows_implied_deletes", Method.None.class, Method.None.class);
  static final Method<Method.None, Known> SALT_READERS =
      Method.of(240, "salt_readers", Method.None.class, Known.class);
  static final Method<View, Method.None> LOG_KNOWS_VIEW =
      Method.of(900, "log_knows_view", View.class, Method.None.class);
  static final Method<View, Method.None> CONTROL_KNOWS_VIEW =
      Method.of(903, "control_knows_view", View.class, Method.None.class);

  /** The gateways that read a {@code top} with a salt. */
  public record Known(int[] gateways) {}

  private ReleaseProbes() {}

  public static void serveOn(Host host, Layout layout) {
    affirm(host, KEEPS_ERAS);
    affirm(host, KNOWS_IMPLIED_DELETES);
    affirm(host, LOG_KNOWS_VIEW);
    affirm(host, CONTROL_KNOWS_VIEW);
    host.serve(SALT_READERS, (_, _) -> CompletableFuture.completedFuture(allGateways(layout)));
  }

  private static <Q> void affirm(Host host, Method<Q, Method.None> probe) {
    host.serve(probe, (_, _) -> CompletableFuture.completedFuture(Method.NONE));
  }

  private static Known allGateways(Layout layout) {
    return new Known(
        Arrays.stream(Dc.values())
            .flatMapToInt(dc -> Arrays.stream(layout.nodes(dc, Role.GATEWAY)))
            .toArray());
  }
}
