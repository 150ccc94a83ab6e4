package feedshift.gateway.routing;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.gateway.http.GatewayMetrics;
import feedshift.runtime.Host;

/** The gateway on whose behalf {@link Replicas} are asked. */
public interface Caller {
  Host host();

  Layout layout();

  Dc dc();

  GatewayMetrics metrics();
}
