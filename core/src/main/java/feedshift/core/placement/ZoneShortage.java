package feedshift.core.placement;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding.Kind;
import feedshift.core.config.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Nodes that are in too few zones. No move of seats or copies can mend that.
 *
 * @param nodes which they are, such as "the east's log nodes"
 */
public record ZoneShortage(Role role, String nodes, List<String> zones) {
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

  /** The shortages of a data center that names its zones. Drained nodes do not count. */
  public static List<ZoneShortage> in(Layout layout, Dc dc, IntPredicate rowStores) {
    ClusterConfig config = layout.config();
    if (!Zones.areNamed(config, dc)) {
      return List.of();
    }
    List<ZoneShortage> all = new ArrayList<>();
    for (Role role : List.of(Role.CONTROL, Role.LOG, Role.GATEWAY, Role.HUB)) {
      IntStream nodes =
          IntStream.of(layout.nodes(dc, role))
              .filter(node -> role != Role.LOG || !config.isLogDrained(layout.node(node)));
      all.add(of(layout, dc, role, role + " nodes", nodes));
    }
    for (int number :
        IntStream.rangeClosed(0, layout.newestRowStore()).filter(rowStores).toArray()) {
      Layout store = layout.ofRowStore(number);
      String name = number == 0 ? "row nodes" : "nodes of row store " + number;
      boolean isSplit = store.sharding().isSplit();
      for (Kind kind : isSplit ? List.of(Kind.values()) : List.of(Kind.FEEDS)) {
        IntStream nodes = IntStream.of(store.storeNodes(dc, Role.ROW, kind));
        all.add(of(layout, dc, Role.ROW, isSplit ? name + " for " + kind : name, nodes));
      }
    }
    return all.stream()
        .filter(it -> !it.zones.isEmpty() && it.zones.size() < leastZones(it.role))
        .toList();
  }

  private static ZoneShortage of(Layout layout, Dc dc, Role role, String what, IntStream nodes) {
    return new ZoneShortage(
        role,
        "the " + dc + "'s " + what,
        nodes.mapToObj(layout::zoneOf).distinct().sorted().toList());
  }

  /** Whether an earlier shortage was of the same nodes, and at least as bad. */
  public boolean isNoWorseThan(ZoneShortage earlier) {
    return nodes.equals(earlier.nodes) && zones.size() >= earlier.zones.size();
  }

  /** A sentence for an operator, without its full stop. */
  public String text() {
    return "%s are only in zone %s, and must be in %d zones"
        .formatted(nodes, String.join(" and zone ", zones), leastZones(role));
  }
}
