package feedshift.core.config;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes hold the three seats of each log partition. A seat starts with its founder. Only its
 * holder gives it away, to the node that the {@link LogPlan} names, and all nodes pass such moves
 * on with their {@link Revocations}. Safe on any thread.
 */
public final class LogSeats {
  public static final int NO_SEAT = -1;

  /**
   * A seat's move to a node. {@code number} counts that seat's moves, so the highest is the last.
   */
  public record Move(Dc dc, int partition, int seat, int number, int node) {
    private static final Comparator<Move> BY_SEAT =
        Comparator.comparing(Move::dc)
            .thenComparingInt(Move::partition)
            .thenComparingInt(Move::seat);

    /** Each seat's last move. Any order of merges gives the same list. */
    static List<Move> merge(List<Move> some, List<Move> more) {
      Map<Move, Move> last = new TreeMap<>(BY_SEAT);
      Stream.concat(some.stream(), more.stream())
          .sorted(Comparator.comparingInt(Move::number).thenComparingInt(Move::node))
          .forEach(move -> last.put(move, move));
      return List.copyOf(last.values());
    }
  }

  /** One partition's seats. */
  private static final class Group {
    final int[] founders;
    final int[] holders;
    final int[] moves = new int[Layout.RAFT_REPLICAS];
    volatile int[] planned;

    Group(int[] founders) {
      this.founders = founders;
      holders = founders.clone();
      planned = holders;
    }
  }

  private final Group[][] groups;

  /** Each node's failure domain. */
  private volatile List<String> zones = List.of();

  LogSeats(ClusterConfig config) {
    groups = new Group[Dc.values().length][config.partitions()];
  }

  private void found(ClusterConfig config, Dc dc, List<String> names) {
    int[] founders = Arrays.copyOf(logNodes(config, dc), founderCount(config, dc));
    List<List<String>> named = LogPlan.firstSeatsOf(config, dc);
    Arrays.setAll(
        groups[dc.ordinal()],
        partition ->
            new Group(
                named == null
                    ? ring(founders, partition, config.partitions())
                    : numbers(names, named.get(partition))));
  }

  private static int[] numbers(List<String> names, List<String> some) {
    return some.stream().mapToInt(names::indexOf).toArray();
  }

  /** The first seats where the file names none: three neighbours among the founders. */
  private static int[] ring(int[] nodes, int partition, int partitions) {
    if (nodes.length == 0) {
      return nodes;
    }
    int first = (int) ((long) partition * nodes.length / Math.min(partitions, nodes.length));
    return IntStream.range(first, first + Layout.RAFT_REPLICAS)
        .map(i -> nodes[i % nodes.length])
        .toArray();
  }

  static int[] logNodes(ClusterConfig config, Dc dc) {
    List<ClusterConfig.Node> nodes = config.nodes();
    return IntStream.range(0, nodes.size())
        .filter(node -> nodes.get(node).dc() == dc && nodes.get(node).roles().contains(Role.LOG))
        .toArray();
  }

  public static int founderCount(ClusterConfig config, Dc dc) {
    LogPlan plan = config.logPlanOf(dc);
    return plan == null ? logNodes(config, dc).length : plan.founders();
  }

  /** Without a plan, every seat should stay where it is. */
  void plan(ClusterConfig config) {
    List<String> names = config.nodes().stream().map(ClusterConfig.Node::name).toList();
    zones = config.nodes().stream().map(ClusterConfig.Node::failureDomain).toList();
    for (Dc dc : Dc.values()) {
      // A second data center may join later.
      if (Arrays.stream(groups[dc.ordinal()])
          .allMatch(group -> group == null || group.founders.length == 0)) {
        found(config, dc, names);
      }
      LogPlan plan = config.logPlanOf(dc);
      for (int partition = 0; partition < config.partitions(); partition++) {
        Group group = group(dc, partition);
        group.planned =
            plan == null ? group.holders : numbers(names, plan.partitions().get(partition));
      }
    }
  }

  /** Takes over the moves that it does not know yet. */
  public synchronized void follow(List<Move> moves) {
    for (Move move : moves) {
      Group group = group(move.dc, move.partition);
      if (move.number >= group.moves[move.seat]) {
        group.moves[move.seat] = move.number;
        group.holders[move.seat] = move.node;
      }
    }
  }

  /** The nodes that a partition began with. Raft knows the seats by these numbers for ever. */
  public int[] founders(Dc dc, int partition) {
    return group(dc, partition).founders;
  }

  int[] holders(Dc dc, int partition) {
    return group(dc, partition).holders;
  }

  /** The nodes that should hold a partition in the end. */
  public int[] planned(Dc dc, int partition) {
    return group(dc, partition).planned;
  }

  /** The seat that a node holds, or {@link #NO_SEAT}. */
  public int seatOf(Dc dc, int partition, int node) {
    return placeOf(node, holders(dc, partition));
  }

  boolean involves(Dc dc, int partition, int node) {
    return seatOf(dc, partition, node) != NO_SEAT
        || placeOf(node, planned(dc, partition)) != NO_SEAT;
  }

  public synchronized boolean hasMoved(Dc dc, int partition, int seat) {
    return group(dc, partition).moves[seat] > 0;
  }

  /**
   * The move that is due in a partition, or null. Its seats move one at a time, in an order that
   * keeps them in as many zones as it can. Between two placements in three zones, there is always
   * such a move that keeps three.
   */
  public synchronized @Nullable Move next(Dc dc, int partition) {
    Group group = group(dc, partition);
    int[] planned = group.planned;
    Move best = null;
    for (int seat = 0; seat < planned.length; seat++) {
      if (placeOf(group.holders[seat], planned) == NO_SEAT) {
        for (int step = 0; step < planned.length; step++) {
          int node = planned[(seat + step) % planned.length];
          if (placeOf(node, group.holders) == NO_SEAT) {
            Move move = new Move(dc, partition, seat, group.moves[seat] + 1, node);
            best = best == null || zonesAfter(move) > zonesAfter(best) ? move : best;
          }
        }
      }
    }
    return best;
  }

  /** A holder that this node's file lacks counts as a zone of its own. */
  private long zonesAfter(Move move) {
    int[] holders = holders(move.dc, move.partition).clone();
    holders[move.seat] = move.node;
    List<String> known = zones;
    return IntStream.of(holders)
        .mapToObj(node -> node < known.size() ? known.get(node) : "node " + node)
        .distinct()
        .count();
  }

  private Group group(Dc dc, int partition) {
    return groups[dc.ordinal()][partition];
  }

  private static int placeOf(int node, int[] nodes) {
    for (int place = 0; place < nodes.length; place++) {
      if (nodes[place] == node) {
        return place;
      }
    }
    return NO_SEAT;
  }
}
