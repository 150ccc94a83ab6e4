package feedshift.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides in which order a call tries the gateways. Thread-safe. */
final class Gateways {
  private static final Duration SHUNNED_FOR = Duration.ofSeconds(10);

  private final List<URI> nearest;
  private final List<URI> fallbacks;
  private final AtomicInteger turn = new AtomicInteger();
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Map<URI, Integer> openRequests = new ConcurrentHashMap<>();

  Gateways(List<URI> nearest, List<URI> fallbacks) {
    this.nearest = nearest;
    this.fallbacks = fallbacks;
  }

  /**
   * The nearest, then the fallbacks, and last those that failed a moment ago. Within each, the one
   * with the fewest open requests is first, and equals take turns.
   */
  List<URI> inOrder() {
    int distance = turn.getAndDecrement();
    Map<Boolean, List<URI>> byShunned =
        Stream.concat(ranked(nearest, distance), ranked(fallbacks, distance))
            .collect(Collectors.partitioningBy(this::isShunned));
    return Stream.of(false, true)
        .flatMap(shunned -> byShunned.getOrDefault(shunned, List.of()).stream())
        .toList();
  }

  boolean isNearest(URI gateway) {
    return nearest.contains(gateway);
  }

  void requestBegan(URI gateway) {
    openRequests.merge(gateway, 1, Integer::sum);
  }

  void requestEnded(URI gateway) {
    openRequests.merge(gateway, -1, Integer::sum);
  }

  void failed(URI gateway) {
    failedAtNanos.put(gateway, System.nanoTime());
  }

  void answered(URI gateway) {
    failedAtNanos.remove(gateway);
  }

  private boolean isShunned(URI gateway) {
    Long failedAt = failedAtNanos.get(gateway);
    return failedAt != null && System.nanoTime() - failedAt < SHUNNED_FOR.toNanos();
  }

  private Stream<URI> ranked(List<URI> gateways, int distance) {
    List<URI> copy = new ArrayList<>(gateways);
    Collections.rotate(copy, distance);
    // A sort needs counts that stand still.
    Map<URI, Integer> open = Map.copyOf(openRequests);
    return copy.stream().sorted(Comparator.comparingInt(gateway -> open.getOrDefault(gateway, 0)));
  }
}
