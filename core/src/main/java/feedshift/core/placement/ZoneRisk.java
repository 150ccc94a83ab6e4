package feedshift.core.placement;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding.Kind;
import feedshift.core.config.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One reason why a data center with named zones would not survive the loss of one of them.
 *
 * @param text a sentence for an operator, without its full stop
 */
public record ZoneRisk(Role role, String text) {
  /** A Raft group needs a majority, and a verification two separate builds of a shard. */
  private static final int LEAST_SURVIVORS = 2;

  /** Gateways and hubs keep nothing, so any one can stand in for the others. */
  private static final int LEAST_STATELESS_ZONES = 2;

  /** In how many zones a role's nodes must be. The list store has no spare copies to spread. */
  public static int leastZones(Role role) {
    return switch (role) {
      case CONTROL, LOG, ROW -> Zones.LEAST;
      case GATEWAY, HUB -> LEAST_STATELESS_ZONES;
      case LIST -> 0;
    };
  }

  /** The risks that no move of seats or copies can end, since a role lacks machines in a zone. */
  public static List<ZoneRisk> ofMachines(Layout layout, Dc dc) {
    ClusterConfig config = layout.config();
    List<ZoneRisk> risks = new ArrayList<>();
    if (!Zones.areNamed(config, dc)) {
      return risks;
    }
    for (Role role : List.of(Role.CONTROL, Role.LOG, Role.GATEWAY, Role.HUB)) {
      int[] nodes =
          IntStream.of(layout.nodes(dc, role))
              .filter(node -> role != Role.LOG || !config.isLogDrained(layout.node(node)))
              .toArray();
      addIfNarrow(risks, layout, role, role + " nodes", nodes);
    }
    for (int number = 0; number <= layout.newestRowStore(); number++) {
      Layout store = layout.ofRowStore(number);
      String name = number == 0 ? "row nodes" : "nodes of row store " + number;
      boolean isSplit = store.sharding().isSplit();
      for (Kind kind : isSplit ? List.of(Kind.values()) : List.of(Kind.FEEDS)) {
        int[] nodes = store.storeNodes(dc, Role.ROW, kind);
        addIfNarrow(risks, layout, Role.ROW, isSplit ? name + " for " + kind : name, nodes);
      }
    }
    return risks;
  }

  private static void addIfNarrow(
      List<ZoneRisk> risks, Layout layout, Role role, String what, int[] nodes) {
    List<String> zones = IntStream.of(nodes).mapToObj(layout::zoneOf).distinct().sorted().toList();
    if (nodes.length > 0 && zones.size() < leastZones(role)) {
      risks.add(
          new ZoneRisk(
              role,
              "the %s's %s are only in zone %s, and must be in %d zones"
                  .formatted(
                      layout.node(nodes[0]).dc(),
                      what,
                      String.join(" and zone ", zones),
                      leastZones(role))));
    }
  }

  /** The risks in where the log's seats are, as far as the layout has heard of their moves. */
  public static List<ZoneRisk> ofSeats(Layout layout, Dc dc) {
    List<int[]> seats =
        IntStream.range(0, layout.partitions())
            .mapToObj(partition -> layout.logReplicas(dc, partition))
            .toList();
    return ofGroups(layout, dc, Role.LOG, "log partitions", seats);
  }

  /** The risks in where a row store's copies are, given the nodes of each shard. */
  public static List<ZoneRisk> ofCopies(Layout layout, Dc dc, List<int[]> shards) {
    return ofGroups(layout, dc, Role.ROW, "shards", shards);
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
                    .formatted(zone.getValue(), dc, groups.size(), what, zone.getKey())))
        .toList();
  }
}
