package feedshift.core.config;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Row nodes divided into teams, each of which holds one whole copy of the data.
 *
 * @param mostInZone how many of a shard's copies one zone may have
 */
public record Teams(List<List<Integer>> members, Function<Integer, ?> zoneOf, int mostInZone) {
  /**
   * Teams for nodes whose zones are not known. Nodes stay in their team as far as equal sizes
   * allow, and each team is in the order of its members' first shards.
   *
   * @param before each shard's nodes so far, team by team
   */
  public static Teams keeping(List<List<Integer>> before, int[] nodes, int count) {
    List<Integer> all = IntStream.of(nodes).boxed().toList();
    List<List<Integer>> teams = new ArrayList<>();
    for (int team = 0; team < count; team++) {
      int copy = team;
      teams.add(
          new ArrayList<>(
              before.stream()
                  .filter(copies -> copy < copies.size())
                  .map(copies -> copies.get(copy))
                  .distinct()
                  .filter(all::contains)
                  .toList()));
    }
    Comparator<List<Integer>> bySize = Comparator.comparingInt(List::size);
    for (Integer node : all) {
      if (teams.stream().noneMatch(team -> team.contains(node))) {
        Collections.min(teams, bySize).add(node);
      }
    }
    while (Collections.max(teams, bySize).size() > Collections.min(teams, bySize).size() + 1) {
      Collections.min(teams, bySize).add(Collections.max(teams, bySize).removeLast());
    }
    return new Teams(teams, node -> node, 1);
  }

  /**
   * Teams that let each shard's copies be in different zones. A zone with more than its share of
   * the nodes forms teams of its own. The other zones' nodes are lined up zone by zone, and cut
   * into equal teams. A zone may then reach into one team too many, but that team has another
   * zone's node for the shards which this zone has often enough. See journal/zones.md.
   */
  public static Teams byZone(int[] nodes, Function<Integer, ?> zoneOf, int count) {
    List<List<Integer>> zones = Zones.group(IntStream.of(nodes).boxed().toList(), zoneOf);
    int most = mostInZone(zones, count);
    List<List<Integer>> rest = new ArrayList<>(zones);
    List<List<Integer>> teams = new ArrayList<>();
    while (count - teams.size() > most) {
      List<Integer> largest = Collections.max(rest, Comparator.comparingInt(List::size));
      if (largest.size() <= most * (joined(rest).size() / (count - teams.size()))) {
        break;
      }
      teams.addAll(cut(largest, most));
      rest.remove(largest);
    }
    teams.addAll(cut(joined(rest), count - teams.size()));
    List<Integer> line = joined(zones);
    teams.sort(Comparator.comparingInt(team -> line.indexOf(team.getFirst())));
    return new Teams(teams, zoneOf, most);
  }

  /** A third of the copies, unless the other zones have too few nodes for the rest. */
  private static int mostInZone(List<List<Integer>> zones, int count) {
    return IntStream.rangeClosed(Math.ceilDiv(count, Zones.LEAST), count)
        .filter(most -> zones.stream().mapToInt(zone -> Math.min(zone.size(), most)).sum() >= count)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("a team has no nodes"));
  }

  private static List<Integer> joined(List<List<Integer>> zones) {
    return zones.stream().flatMap(List::stream).toList();
  }

  private static List<List<Integer>> cut(List<Integer> line, int count) {
    return IntStream.range(0, count)
        .mapToObj(team ->
            line.subList(
                Math.ceilDiv(team * line.size(), count),
                Math.ceilDiv((team + 1) * line.size(), count)))
        .toList();
  }

  /** Whether a node may take a further copy of a shard that these nodes have. */
  boolean allows(int node, Collection<Integer> holders) {
    Object zone = zoneOf.apply(node);
    return holders.stream().map(zoneOf).filter(zone::equals).count() < mostInZone;
  }
}
