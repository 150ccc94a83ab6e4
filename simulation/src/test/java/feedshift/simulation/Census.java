package feedshift.simulation;

import feedshift.core.Dc;
import feedshift.core.Role;
import feedshift.simhost.SimWorld;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts the messages that each node sends and receives, by method. */
final class Census implements SimWorld.Tap {
  private static final int LEAST_SHOWN_PER_SECOND = 20;

  private record Tally(long[] messages, long[] bytes) {}

  private final Cluster cluster;
  private final Tally total;
  private final Map<String, Tally> byMethod = new HashMap<>();
  private final long startNanos;

  Census(Cluster cluster) {
    this.cluster = cluster;
    total = newTally();
    startNanos = cluster.world.nanoTime();
  }

  @Override
  public void sent(int from, int to, String method, int bytes) {
    add(total, from, to, bytes);
    add(byMethod.computeIfAbsent(method, _ -> newTally()), from, to, bytes);
  }

  /** Prints each role's mean, and what its busiest node in the east did. */
  void print(String phase) {
    double seconds = (cluster.world.nanoTime() - startNanos) / 1e9;
    System.out.printf("%s, %.1f s: messages (and KB) a second, in and out%n", phase, seconds);
    for (Role role : Role.values()) {
      int[] nodes = cluster.nodes(Dc.EAST, role);
      int busiest =
          Arrays.stream(nodes)
              .boxed()
              .max(Comparator.comparingLong(node -> total.messages[node]))
              .orElseThrow();
      System.out.printf(
          "  %-8s mean %5.0f, busiest %5.0f (%.0f): %s%n",
          role,
          Arrays.stream(nodes).mapToLong(node -> total.messages[node]).average().orElseThrow()
              / seconds,
          total.messages[busiest] / seconds,
          total.bytes[busiest] / seconds / 1000,
          methods(busiest, seconds));
    }
    int first = cluster.nodes(Dc.EAST, Role.CONTROL)[0];
    System.out.printf(
        "  control's preferred leader %.0f (%.0f): %s%n",
        total.messages[first] / seconds,
        total.bytes[first] / seconds / 1000,
        methods(first, seconds));
  }

  private String methods(int node, double seconds) {
    return byMethod.entrySet().stream()
        .filter(method -> method.getValue().messages[node] >= LEAST_SHOWN_PER_SECOND * seconds)
        .sorted(Comparator.comparingLong(method -> -method.getValue().messages[node]))
        .map(method ->
            "%s %.0f (%.0f)"
                .formatted(
                    method.getKey(),
                    method.getValue().messages[node] / seconds,
                    method.getValue().bytes[node] / seconds / 1000))
        .collect(Collectors.joining(", "));
  }

  /** The last place is the clients' machine. */
  private Tally newTally() {
    int machines = cluster.all().length + 1;
    return new Tally(new long[machines], new long[machines]);
  }

  private static void add(Tally tally, int from, int to, int bytes) {
    tally.messages[from]++;
    tally.messages[to]++;
    tally.bytes[from] += bytes;
    tally.bytes[to] += bytes;
  }
}
