package feedshift.simhost;

import feedshift.runtime.Bottleneck;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The state of each one-way link. */
final class SimNetwork {
  /** One direction between two nodes. */
  final class Link {
    boolean cut;
    @Nullable Bottleneck bottleneck;
    private long leastNanos = 100_000;
    private long jitterNanos = 200_000;

    void setDelay(Duration least, Duration jitter) {
      leastNanos = least.toNanos();
      jitterNanos = jitter.toNanos();
    }

    long drawDelay() {
      return leastNanos + random.nextLong(jitterNanos + 1);
    }
  }

  private final SplittableRandom random;
  private final Map<Long, Link> links = new HashMap<>();

  SimNetwork(SplittableRandom random) {
    this.random = random;
  }

  Link link(int from, int to) {
    return links.computeIfAbsent(((long) from << 32) + to * 65_599L, _ -> new Link());
  }

  void healAll() {
    links.values().forEach(link -> link.cut = false);
  }
}
