package feedshift.gateway.node;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/**
 * Finds out whether all gateways read a {@code top} with a salt, which releases up to 0.9.2 refuse.
 * Gateways pass on what they know, so one that starts need not wait for one that is down.
 */
public final class SaltReaders {
  /** The gateways that are known to read salts. */
  public record Known(int[] gateways) {}

  public static final Method<Method.None, Known> ASK =
      Method.of(240, "salt_readers", Method.None.class, Known.class);

  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final GatewayNode node;
  private final Loop loop;
  private final Set<Integer> known = new ConcurrentSkipListSet<>();
  private int turn;
  private volatile boolean areAll;

  SaltReaders(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Call once, on the loop. */
  void start() {
    known.add(node.host().node());
    node.host().serve(ASK, (_, _) -> CompletableFuture.completedFuture(known()));
    askNext();
  }

  /** An abandoned side's gateways do not count. Thread-safe. */
  public boolean areAll() {
    return areAll;
  }

  private Known known() {
    return new Known(known.stream().mapToInt(Integer::intValue).toArray());
  }

  private void askNext() {
    areAll = node.awaitedDcs().stream().flatMapToInt(this::unknownIn).findAny().isEmpty();
    int[] unknown = Arrays.stream(Dc.values()).flatMapToInt(this::unknownIn).toArray();
    if (unknown.length == 0) {
      return;
    }
    loop.call(
        unknown[Math.floorMod(turn++, unknown.length)],
        ASK,
        Method.NONE,
        TIMEOUT,
        answer -> {
          Arrays.stream(answer.gateways()).forEach(known::add);
          askNext();
        },
        _ -> loop.schedule(PERIOD, this::askNext));
  }

  private IntStream unknownIn(Dc dc) {
    return Arrays.stream(node.layout().nodes(dc, Role.GATEWAY))
        .filter(gateway -> !known.contains(gateway));
  }
}
