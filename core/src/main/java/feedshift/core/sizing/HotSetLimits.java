package feedshift.core.sizing;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.Arrays;
import java.util.Objects;

/** Which gateways can have a hot set, and how large it can be. */
public final class HotSetLimits {
  /**
   * Every set takes in all of the log's content, however few pages its gateway serves. With more
   * gateways than this, that costs the log more than the gathers cost the stores.
   */
  private static final int MOST_GATEWAYS = 24;

  private HotSetLimits() {}

  /** Whether every gateway for reads of a data center has a set. */
  public static boolean serveAllReads(Layout layout, Dc dc) {
    return Arrays.stream(layout.nodes(dc, Role.GATEWAY))
        .filter(gateway -> !layout.isWriteGateway(gateway))
        .allMatch(gateway ->
            allow(layout, gateway) && !Objects.equals(layout.node(gateway).hotSetMb(), 0));
  }

  /** A gateway for writes gets no pages. */
  public static boolean allow(Layout layout, int gateway) {
    int[] all = layout.nodes(layout.node(gateway).dc(), Role.GATEWAY);
    return !layout.isWriteGateway(gateway)
        && Arrays.stream(all).filter(node -> !layout.isWriteGateway(node)).count() <= MOST_GATEWAYS;
  }
}
