package feedshift.gateway.node;

import feedshift.core.api.ClockApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The time by the control replicas of both data centers. A fast clock makes a refresh skip posts,
 * and a very slow one makes it repeat them, so the second earliest counts.
 */
final class ControlClocks {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final GatewayNode node;
  private final Loop loop;

  /** Each replica's Unix time less this node's monotonic time. It stays good in a partition. */
  private final Map<Integer, Long> offsets = new TreeMap<>();

  private volatile @Nullable Long offset;

  ControlClocks(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Call once, on the loop. */
  void start() {
    for (Dc dc : Dc.values()) {
      for (int replica : node.layout().nodes(dc, Role.CONTROL)) {
        ask(replica);
      }
    }
  }

  /** The given Unix time or the replicas', whichever is behind. Thread-safe. */
  long limit(long wallMillis) {
    Long known = offset;
    return known == null ? wallMillis : Math.min(wallMillis, millis() + known);
  }

  private void ask(int replica) {
    long askedMillis = millis();
    loop.call(
        replica,
        ClockApi.WALL_CLOCK,
        Method.NONE,
        TIMEOUT,
        answer -> {
          // An answer that has waited through a pause of this node would pass for a slow clock.
          if (millis() - askedMillis <= TIMEOUT.toMillis()) {
            heard(replica, answer.millis());
          }
          loop.schedule(PERIOD, () -> ask(replica));
        },
        _ -> {
          missed(replica);
          loop.schedule(PERIOD, () -> ask(replica));
        });
  }

  private void heard(int replica, long wallMillis) {
    offsets.put(replica, wallMillis - millis());
    choose();
  }

  /** Nobody can set the clocks of a side that is gone, so wrong ones would count for ever. */
  private void missed(int replica) {
    if (node.hasAbandonedPeer() && node.layout().node(replica).dc() != node.dc()) {
      offsets.remove(replica);
      choose();
    }
  }

  private void choose() {
    List<Long> rising = offsets.values().stream().sorted().toList();
    offset = rising.isEmpty() ? null : rising.get(rising.size() > 2 ? 1 : 0);
  }

  private long millis() {
    return Math.floorDiv(node.host().nanoTime(), 1_000_000);
  }
}
