package feedshift.gateway.read;

import feedshift.core.api.Cut;
import feedshift.gateway.hot.HotSet;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.Values;
import feedshift.runtime.Loop;

/** The gathers that a hot set makes for itself. They go the same way as those of reads. */
public final class HotSetGathers implements HotSet.Stores {
  private final ReadContext reads;

  public HotSetGathers(GatewayNode node, HotSet hotSet, Loop loop) {
    reads = new ReadContext(node, hotSet, loop, () -> false);
  }

  @Override
  public void gather(Values keys, Cut cut, Runnable onEnd) {
    Gather.forHotSet(reads, keys, cut, reads.turn(), onEnd);
  }
}
