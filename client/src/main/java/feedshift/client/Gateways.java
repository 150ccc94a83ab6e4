package feedshift.client;

import feedshift.client.balance.Balancer;
import feedshift.client.balance.Balancer.Traffic;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides in which order a call tries the gateways. Thread-safe. */
final class Gateways {
  static final int NO_ANSWER = 0;

  private static final Duration SHUNNED_FOR = Duration.ofSeconds(10);

  /** It leaves time for a check, so that a gateway which is still frozen holds up no call. */
  private static final Duration ASKED_BACK_AFTER = Duration.ofSeconds(7);

  /** One data center's gateways. */
  private record Side(List<URI> urls, Balancer balancer) {
    Side(List<URI> urls) {
      this(urls, new Balancer(urls.size(), System::nanoTime));
    }
  }

  private final Side nearest;
  private final Side fallbacks;
  private final Hedges hedges = new Hedges();
  private final AtomicInteger turn = new AtomicInteger();
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Map<URI, Long> unaskedSinceNanos = new ConcurrentHashMap<>();
  private final Map<URI, Integer> openRequests = new ConcurrentHashMap<>();

  Gateways(List<URI> nearest, List<URI> fallbacks) {
    this.nearest = new Side(nearest);
    this.fallbacks = new Side(fallbacks);
  }

  /**
   * The nearest, then the fallbacks, and last those that failed a moment ago. Within each, the
   * balancer's rank decides, and then a read's expected time, or for a write the fewest open
   * requests. Equals take turns.
   */
  List<URI> inOrder(Traffic traffic) {
    int distance = turn.getAndDecrement();
    Map<Boolean, List<URI>> byShunned =
        Stream.concat(ranked(nearest, traffic, distance), ranked(fallbacks, traffic, distance))
            .collect(Collectors.partitioningBy(this::isShunned));
    return Stream.of(false, true)
        .flatMap(shunned -> byShunned.getOrDefault(shunned, List.of()).stream())
        .toList();
  }

  List<URI> nearest() {
    return nearest.urls;
  }

  boolean isNearest(URI gateway) {
    return nearest.urls.contains(gateway);
  }

  /** The nearest gateways that the caller is to call now, for the sake of {@link #heard}. */
  List<URI> dueACheck() {
    return IntStream.range(0, nearest.urls.size())
        .filter(nearest.balancer::isDueACheck)
        .mapToObj(nearest.urls::get)
        .toList();
  }

  /** The nearest gateways that will soon be shunned no more. Each is given once for a failure. */
  List<URI> dueBack() {
    List<URI> due = new ArrayList<>();
    unaskedSinceNanos.forEach((gateway, since) -> {
      if (System.nanoTime() - since > ASKED_BACK_AFTER.toNanos()
          && unaskedSinceNanos.remove(gateway, since)
          && isNearest(gateway)
          && isShunned(gateway)) {
        due.add(gateway);
      }
    });
    return due;
  }

  void heard(URI gateway, HttpHeaders headers) {
    tell(
        gateway,
        (balancer, number) ->
            balancer.heard(number, name -> headers.firstValue(name).orElse(null)));
  }

  long hedgeDelayNanos() {
    return hedges.delayNanos();
  }

  /**
   * A second gateway for a read that is late at the first, while the ration lasts. It is never in
   * the other data center, which may lack the reader's own writes.
   */
  Optional<URI> hedgeFor(URI late) {
    if (!isNearest(late)) {
      return Optional.empty();
    }
    return ranked(nearest, Traffic.READS, turn.get())
        .filter(other -> !other.equals(late) && !isShunned(other))
        .findFirst()
        .filter(other -> hedges.tryTake());
  }

  /** Gives what takes the read's status, or {@link #NO_ANSWER}, once it has ended. */
  IntConsumer readBegan(URI gateway) {
    Side side = sideOf(gateway);
    int number = side.urls.indexOf(gateway);
    long beganAt = side.balancer.readBegan(number);
    return status -> {
      side.balancer.readEnded(number, beganAt, status);
      if (status == NO_ANSWER) {
        failed(gateway);
      } else if (isNearest(gateway)) {
        hedges.timed(System.nanoTime() - beganAt);
      }
    };
  }

  void requestBegan(URI gateway) {
    openRequests.merge(gateway, 1, Integer::sum);
  }

  void requestEnded(URI gateway) {
    openRequests.merge(gateway, -1, Integer::sum);
  }

  void failed(URI gateway) {
    failedAtNanos.put(gateway, System.nanoTime());
    unaskedSinceNanos.put(gateway, System.nanoTime());
    tell(gateway, (balancer, number) -> balancer.setDown(number, true));
  }

  /** Shuns a gateway again if its time has run out, and it has not answered since it failed. */
  void renewShun(URI gateway) {
    if (failedAtNanos.containsKey(gateway) && !isShunned(gateway)) {
      failed(gateway);
    }
  }

  void answered(URI gateway) {
    if (failedAtNanos.remove(gateway) != null) {
      tell(gateway, (balancer, number) -> balancer.setDown(number, false));
    }
  }

  private void tell(URI gateway, ObjIntConsumer<Balancer> news) {
    Side side = sideOf(gateway);
    news.accept(side.balancer, side.urls.indexOf(gateway));
  }

  private Side sideOf(URI gateway) {
    return isNearest(gateway) ? nearest : fallbacks;
  }

  boolean isShunned(URI gateway) {
    Long failedAt = failedAtNanos.get(gateway);
    return failedAt != null && System.nanoTime() - failedAt < SHUNNED_FOR.toNanos();
  }

  private Stream<URI> ranked(Side side, Traffic traffic, int distance) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, side.urls.size()).boxed().toList());
    List<Balancer.Rank> ranks = side.balancer.ranks(traffic);
    // Each rank turns by itself, or the gateway after one that is left out would get its turns too.
    numbers.sort(Comparator.comparing(ranks::get));
    Collections.rotate(
        numbers.subList(0, Collections.frequency(ranks, Balancer.Rank.PREFERRED)), distance);
    // A sort needs figures that stand still.
    long[] costs =
        IntStream.range(0, side.urls.size())
            .mapToLong(number ->
                traffic == Traffic.READS
                    ? side.balancer.expectedReadNanos(number)
                    : openRequests.getOrDefault(side.urls.get(number), 0))
            .toArray();
    return numbers.stream()
        .sorted(
            Comparator.<Integer, Balancer.Rank>comparing(ranks::get)
                .thenComparingLong(number -> costs[number]))
        .map(side.urls::get);
  }
}
