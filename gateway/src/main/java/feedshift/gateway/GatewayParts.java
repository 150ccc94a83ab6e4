package feedshift.gateway;

import feedshift.core.config.Layout;
import feedshift.gateway.hot.HotSet;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.read.HotSetGathers;
import feedshift.gateway.read.ReadLoop;
import feedshift.gateway.write.LogWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one node has once, whatever its number of {@link Gateway}s.
 *
 * @param hotSet null if the node has none
 */
public record GatewayParts(GatewayNode node, LogWriter log, @Nullable HotSet hotSet) {
  /** Starts a node without a hot set. */
  public static GatewayParts start(Host host, Loop loop, Layout layout) {
    return start(host, loop, layout, 0);
  }

  /** Starts the node's appends and status polls on a loop, which a gateway may use as well. */
  public static GatewayParts start(Host host, Loop loop, Layout layout, long hotSetBytes) {
    GatewayNode node = new GatewayNode(host, loop, layout);
    LogWriter log = new LogWriter(host, loop, layout, node.metrics(), node.status(), node::safeCut);
    HotSet hotSet = hotSetBytes < HotSet.LEAST_BYTES ? null : new HotSet(node, hotSetBytes);
    if (hotSet != null) {
      hotSet.start(own -> new HotSetGathers(node, hotSet, own));
    }
    node.start(loop, log::start, log::reachedAll);
    return new GatewayParts(node, log, hotSet);
  }

  /** A read loop that always has its cores. May be called on any thread. */
  public ReadLoop newReadLoop(Loop loop) {
    return newReadLoop(loop, () -> false);
  }

  /** May be called on any thread. The loop may be a gateway's own. */
  public ReadLoop newReadLoop(Loop loop, BooleanSupplier isShortOfCpu) {
    return new ReadLoop(node, hotSet, loop, isShortOfCpu);
  }

  /** Whether its hot set is being filled, so that another gateway would serve pages sooner. */
  public boolean isHotSetWarming() {
    return hotSet != null && hotSet.isWarming();
  }
}
