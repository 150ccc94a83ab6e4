package feedshift.client;

import feedshift.client.balance.Balancer.Traffic;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call's pass over the gateways. The other data center may lack a reader's own writes. So
 * before the call goes there, each near gateway that failed and is ready again gets one more try.
 */
final class Round {
  private final Gateways gateways;
  private final Checks checks;
  private final List<URI> untried;
  private final List<URI> mayComeBack;
  private final int size;

  Round(Gateways gateways, Checks checks, Traffic traffic) {
    this.gateways = gateways;
    this.checks = checks;
    untried = new ArrayList<>(gateways.inOrder(traffic));
    mayComeBack = new ArrayList<>(untried.stream().filter(gateways::isNearest).toList());
    size = untried.size();
  }

  int size() {
    return size;
  }

  /** The gateway to try, or null at the end. */
  @Nullable URI next() throws InterruptedException {
    if (untried.isEmpty()) {
      return null;
    }
    URI next = untried.get(0);
    if (!gateways.isNearest(next)) {
      next = checks.readyAmong(mayComeBack).orElse(next);
      mayComeBack.remove(next);
    }
    untried.remove(next);
    return next;
  }

  /** The gateway is ready, and has refused only this call. */
  void refusedBy(URI gateway) {
    mayComeBack.remove(gateway);
  }

  void stayNear() {
    untried.removeIf(gateway -> !gateways.isNearest(gateway));
  }
}
