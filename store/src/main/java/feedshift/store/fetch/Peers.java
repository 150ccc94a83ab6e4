package feedshift.store.fetch;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding.Kind;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** How a store node shares the log with the other store nodes, by the cluster file. */
public final class Peers {
  /** More nodes form several circles, to bound their connections. Each costs a scan of the log. */
  private static final int MOST_IN_A_CIRCLE = 96;

  /** For each log node, which sends so many in about four seconds. See journal/relays.md. */
  private static final long MOST_EVENTS_SCANNED_TWICE = 5_000_000;

  /** Up to this many store nodes all fetch a new cut at once. */
  private static final int MOST_AT_ONCE = 32;

  private static final Duration SPREAD_PER_NODE = Duration.ofNanos(700_000);

  private final Layout layout;
  private final int number;
  private final ClusterConfig.Node self;
  private final Dc dc;
  private final Role role;

  /** The kind of shard by which its team goes. */
  private final Kind kind;

  public Peers(Layout layout, int number) {
    this.layout = layout;
    this.number = number;
    self = layout.node(number);
    dc = self.dc();
    role = self.roles().contains(Role.LIST) ? Role.LIST : Role.ROW;
    kind = Objects.requireNonNullElse(self.holds(), Kind.FEEDS);
  }

  /**
   * Which of a partition's two followers it asks for replays: 0 or 1. Teams take turns, so that row
   * copies that share no relays are separate builds, whose agreement means something without a list
   * copy.
   */
  int side() {
    return team() % 2;
  }

  /**
   * The row nodes that relay for one another in a replay of so many events: those with feeds, or
   * those without. The sides keep apart only while a second scan of the log costs a few seconds.
   */
  int[] circle(long events) {
    List<List<Integer>> teams = teams();
    int side = side();
    boolean isOfOneSide = events <= MOST_EVENTS_SCANNED_TWICE * layout.nodes(dc, Role.LOG).length;
    int[] alike =
        IntStream.of(pool())
            .filter(node -> !isOfOneSide || teamOf(node, teams) % 2 == side)
            .filter(node -> layout.node(node).takes(Kind.FEEDS) == self.takes(Kind.FEEDS))
            .toArray();
    int place = Arrays.binarySearch(alike, number);
    if (place < 0) {
      return new int[] {number}; // It is drained.
    }
    int circles = Math.ceilDiv(alike.length, MOST_IN_A_CIRCLE);
    return IntStream.iterate(place % circles, i -> i < alike.length, i -> i + circles)
        .map(i -> alike[i])
        .toArray();
  }

  /** Whether a circle has nodes of both sides, whose copies are then no separate builds anyway. */
  boolean mixesSides(int[] circle) {
    List<List<Integer>> teams = teams();
    int side = side();
    return circle.length > 1
        && IntStream.of(circle).anyMatch(node -> teamOf(node, teams) % 2 != side);
  }

  /** The shards that some node of its circle could be given, in order. */
  int[] shards() {
    int[] circle = circle(Long.MAX_VALUE);
    return IntStream.range(0, layout.shards())
        .filter(shard ->
            IntStream.of(circle)
                .anyMatch(node -> layout.node(node).takes(layout.sharding().kindOf(shard))))
        .toArray();
  }

  /**
   * How long it lets a new cut wait. Hundreds of nodes that fetched at the same instant would stall
   * the log's followers, which also answer reads. A content team goes together, since a page waits
   * for the busiest of its nodes.
   */
  public Duration turn() {
    int stores = layout.nodes(dc, Role.LIST).length + layout.nodes(dc, Role.ROW).length;
    if (stores <= MOST_AT_ONCE) {
      return Duration.ZERO;
    }
    long spread =
        Math.min(
            SPREAD_PER_NODE.toNanos() * stores,
            Duration.ofMillis(layout.slackMillis() / 2).toNanos());
    double share =
        kind == Kind.CONTENT
            ? (team() + (role == Role.LIST ? 0.25 : 0.75)) / teams().size()
            : (rank() + 0.5) / pool().length;
    return Duration.ofNanos((long) (share * spread));
  }

  private int[] pool() {
    return layout.storeNodes(dc, role, kind);
  }

  private List<List<Integer>> teams() {
    return layout.teams(dc, role, kind);
  }

  private int rank() {
    return Math.max(0, Arrays.binarySearch(pool(), number));
  }

  private int team() {
    return teamOf(number, teams());
  }

  /** A drained node counts as one of the first team. */
  private static int teamOf(int node, List<List<Integer>> teams) {
    return IntStream.range(0, teams.size())
        .filter(team -> teams.get(team).contains(node))
        .findFirst()
        .orElse(0);
  }
}
