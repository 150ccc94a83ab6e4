package feedshift.cli;

import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.Sharding;
import feedshift.core.Sharding.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the number of shards, whether they are split, and which store nodes hold which kind. */
final class ShardPlanner {
  private static final List<Role> STORES = List.of(Role.LIST, Role.ROW);
  private static final int TEAM = Sharding.MOST_CONTENT_SHARDS;

  /** Of a large store's nodes. Content is a fifth of the data, but takes most of a page's calls. */
  private static final double LIST_SHARE_FOR_CONTENT = 0.62;

  private static final double ROW_SHARE_FOR_CONTENT = 0.3;
  private static final int LEAST_OWN_TEAMS = 3;

  /** Every feed shard looks up every post's followers, so more would only cost. */
  private static final int SHARDS_PER_CORE = 2;

  /** The number cannot change, so the smallest cluster gets some to grow into. */
  private static final int LEAST_SHARDS = 16;

  private static final int MOST_SHARDS = 256;
  private static final double EVEN_ENOUGH = 1.1;

  private ShardPlanner() {}

  /** A cluster is split if a page would else gather from more nodes than a team has. */
  static int contentShards(List<Machine> machines, int rowCopies) {
    boolean isWide =
        width(machines, Role.LIST, 1) > TEAM
            || width(machines, Role.ROW, rowCopies) > TEAM
            || machines.stream().anyMatch(machine -> machine.holds() != null);
    return isWide ? TEAM : 0;
  }

  /**
   * Sets nodes apart for content, in each store that can spare whole teams and whose nodes the
   * operator has left open. In a smaller store, every node takes both kinds.
   */
  static List<Machine> dedicate(List<Machine> machines, int contentShards, int rowCopies) {
    List<Machine> result = new ArrayList<>(machines);
    for (Dc dc : Dc.values()) {
      for (Role store : STORES) {
        List<Machine> nodes = of(machines, dc, store);
        double share = store == Role.LIST ? LIST_SHARE_FOR_CONTENT : ROW_SHARE_FOR_CONTENT;
        int least = Math.max(LEAST_OWN_TEAMS, store == Role.ROW ? rowCopies : 1);
        if (share * nodes.size() < least * TEAM
            || nodes.stream().anyMatch(node -> node.holds() != null)) {
          continue;
        }
        long teams = Math.min(Math.round(share * nodes.size() / contentShards), Layout.MOST_COPIES);
        for (int i = 0; i < nodes.size(); i++) {
          Kind kind = i < teams * contentShards ? Kind.CONTENT : Kind.FEEDS;
          result.set(machines.indexOf(nodes.get(i)), nodes.get(i).holding(kind));
        }
      }
    }
    return result;
  }

  /** About two for each core of a row copy, in a number that both stores can spread evenly. */
  static int feedShards(List<Machine> machines, int rowCopies) {
    List<Machine> forFeeds =
        machines.stream().filter(machine -> machine.holds() != Kind.CONTENT).toList();
    int listWidth = width(forFeeds, Role.LIST, 1);
    int rowWidth = width(forFeeds, Role.ROW, rowCopies);
    int rowCores =
        Arrays.stream(Dc.values())
            .mapToInt(dc -> of(forFeeds, dc, Role.ROW).stream().mapToInt(Machine::cores).sum())
            .max()
            .orElseThrow();
    int wanted =
        Math.clamp((long) SHARDS_PER_CORE * rowCores / rowCopies, LEAST_SHARDS, MOST_SHARDS);
    int least = Math.max(wanted, Math.max(listWidth, rowWidth));
    return IntStream.range(least, 2 * least)
        .boxed()
        .min(
            Comparator.comparingDouble(
                n -> Math.max(EVEN_ENOUGH, Math.max(skew(n, listWidth), skew(n, rowWidth)))))
        .orElseThrow();
  }

  /** The fullest node's load over the mean. */
  private static double skew(int shards, int nodes) {
    return (double) Math.ceilDiv(shards, nodes) * nodes / shards;
  }

  /** The most nodes that one copy is spread over, in either data center. */
  private static int width(List<Machine> machines, Role store, int copies) {
    return Arrays.stream(Dc.values())
        .mapToInt(dc -> Math.max(1, Math.ceilDiv(of(machines, dc, store).size(), copies)))
        .max()
        .orElseThrow();
  }

  private static List<Machine> of(List<Machine> machines, Dc dc, Role store) {
    return machines.stream()
        .filter(machine -> machine.dc() == dc && machine.roles().contains(store))
        .toList();
  }
}
