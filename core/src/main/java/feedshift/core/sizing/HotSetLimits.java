package feedshift.core.sizing;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;

/** Where gateways have a hot set without being told to. */
public final class HotSetLimits {
  /**
   * Every set takes in all of the log's content, however few pages its gateway serves. With more
   * gateways than this, that costs the log more than the gathers cost the stores.
   */
  public static final int MOST_GATEWAYS = 24;

  private HotSetLimits() {}

  public static boolean isOnByDefault(Layout layout, Dc dc) {
    return layout.nodes(dc, Role.GATEWAY).length <= MOST_GATEWAYS;
  }
}
