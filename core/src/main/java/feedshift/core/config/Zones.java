package feedshift.core.config;

import static feedshift.core.config.ClusterRules.require;

import feedshift.core.config.ClusterConfig.Node;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A zone is a part of a data center that can be lost at once, such as an availability zone or a
 * rack. The file names the zone of every node of a data center, or of none.
 */
public final class Zones {
  /** With fewer, some zone has a majority of a Raft group. */
  public static final int LEAST = 3;

  private Zones() {}

  public static boolean areNamed(ClusterConfig config, Dc dc) {
    return config.nodes().stream().anyMatch(node -> node.dc() == dc && node.zone() != null);
  }

  /** The items of each zone. Both keep the order in which they first come. */
  public static <T> List<List<T>> group(
      List<T> items, Function<? super T, ? extends @Nullable Object> zoneOf) {
    Map<@Nullable Object, List<T>> zones = new LinkedHashMap<>();
    items.forEach(
        item -> zones.computeIfAbsent(zoneOf.apply(item), _ -> new ArrayList<>()).add(item));
    return List.copyOf(zones.values());
  }

  /** One item of each zone in turn, so that neighbours are in different zones while any are. */
  public static <T> List<T> inTurn(
      List<T> items, Function<? super T, ? extends @Nullable Object> zoneOf) {
    List<List<T>> zones = group(items, zoneOf);
    List<T> mixed = new ArrayList<>();
    for (int round = 0; mixed.size() < items.size(); round++) {
      for (List<T> zone : zones) {
        if (round < zone.size()) {
          mixed.add(zone.get(round));
        }
      }
    }
    return mixed;
  }

  static void check(ClusterConfig config) {
    for (Dc dc : config.dcs()) {
      if (areNamed(config, dc)) {
        check(dc, config.nodes().stream().filter(node -> node.dc() == dc).toList());
      }
    }
  }

  private static void check(Dc dc, List<Node> nodes) {
    List<String> unnamed =
        nodes.stream().filter(node -> node.zone() == null).map(Node::name).toList();
    require(
        unnamed.isEmpty(),
        "some nodes of the %s have a zone, so all need one, unlike %s"
            .formatted(dc, String.join(", ", unnamed)));
    Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Node node : nodes) {
      String zone = Objects.requireNonNull(node.zone());
      ClusterRules.requireName("node " + node.name() + ": a zone", zone);
      String first = spellings.computeIfAbsent(zone, _ -> zone);
      require(
          first.equals(zone),
          "the zones %s and %s of the %s differ only in case".formatted(first, zone, dc));
    }
  }
}
