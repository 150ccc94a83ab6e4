package feedshift.core.placement;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One reason why a data center with named zones would not survive the loss of one of them.
 *
 * @param text a sentence for an operator, without its full stop
 * @param needsMachines whether it is a {@link ZoneShortage}, which no move can mend
 */
public record ZoneRisk(Role role, String text, boolean needsMachines) {
  /** A Raft group needs a majority, and a verification two separate builds of a shard. */
  private static final int LEAST_SURVIVORS = 2;

  /**
   * All risks of a running data center. Its seats and copies are judged only if their role has the
   * machines, since those must come first.
   *
   * @param shards the nodes of each shard's copies, in all row stores that are in use
   */
  public static List<ZoneRisk> in(Layout layout, Dc dc, List<int[]> shards) {
    Set<Integer> rowStores =
        shards.stream()
            .flatMapToInt(IntStream::of)
            .filter(layout::knows)
            .mapToObj(layout::rowStoreOf)
            .collect(Collectors.toSet());
    List<ZoneShortage> shortages = ZoneShortage.in(layout, dc, rowStores::contains);
    Stream<ZoneRisk> ofPlaces =
        Stream.concat(
                ofSeats(layout, dc).stream(),
                ofGroups(layout, dc, Role.ROW, "shards", shards).stream())
            .filter(risk -> shortages.stream().noneMatch(first -> first.role() == risk.role));
    return Stream.concat(
            shortages.stream().map(it -> new ZoneRisk(it.role(), it.text(), true)), ofPlaces)
        .toList();
  }

  /** The risks in where the log's seats are, as far as the layout has heard of their moves. */
  public static List<ZoneRisk> ofSeats(Layout layout, Dc dc) {
    List<int[]> seats =
        IntStream.range(0, layout.partitions())
            .mapToObj(partition -> layout.logReplicas(dc, partition))
            .toList();
    return ofGroups(layout, dc, Role.LOG, "log partitions", seats);
  }

  private static List<ZoneRisk> ofGroups(
      Layout layout, Dc dc, Role role, String what, List<int[]> groups) {
    if (!Zones.areNamed(layout.config(), dc)) {
      return List.of();
    }
    Map<String, Integer> harmed = new TreeMap<>();
    for (int[] nodes : groups) {
      IntStream.of(nodes)
          .boxed()
          .collect(Collectors.groupingBy(layout::zoneOf, Collectors.counting()))
          .forEach((zone, lost) -> {
            if (nodes.length - lost < LEAST_SURVIVORS) {
              harmed.merge(zone, 1, Integer::sum);
            }
          });
    }
    return harmed.entrySet().stream()
        .map(zone ->
            new ZoneRisk(
                role,
                "%d of the %s's %d %s have fewer than two replicas outside zone %s"
                    .formatted(zone.getValue(), dc, groups.size(), what, zone.getKey()),
                false))
        .toList();
  }
}
