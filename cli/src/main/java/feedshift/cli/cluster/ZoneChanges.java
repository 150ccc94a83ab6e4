package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.cli.sizing.Machine;
import feedshift.core.api.DcState;
import feedshift.core.api.VersionApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Zones;
import feedshift.core.placement.ZoneShortage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Edits of a cluster file's zones, and the guard that keeps other edits from undoing them. */
public final class ZoneChanges {
  private ZoneChanges() {}

  /** Gives nodes the zones of their lines. No seat or copy moves for that. */
  public static ClusterConfig name(ClusterConfig config, List<Machine> lines) {
    List<Node> nodes = new ArrayList<>(config.nodes());
    List<Machine> zoned = lines.stream().filter(line -> line.zone() != null).toList();
    if (zoned.isEmpty()) {
      throw Failure.usage("no line of the hosts file has zone=NAME");
    }
    for (Machine line : zoned) {
      int number = Target.nodeNumber(config, line.name());
      if (nodes.get(number).dc() != line.dc()) {
        throw Failure.usage(line.name() + " is in the " + nodes.get(number).dc());
      }
      if (zoned.stream().filter(other -> other.name().equals(line.name())).count() > 1) {
        throw Failure.usage("the hosts file has " + line.name() + " twice");
      }
      nodes.set(number, nodes.get(number).inZone(line.zone()));
    }
    return config.withNodes(nodes);
  }

  /** Refuses a new cluster that would not survive the loss of a named zone. */
  public static void requireSafe(ClusterConfig config) {
    refuse(config.dcs().stream().flatMap(dc -> shortages(config, dc).stream()).toList(), "");
  }

  /**
   * Refuses an edit that leaves some nodes in too few zones, unless they were in no more before.
   */
  static void requireAsSafe(ClusterConfig before, ClusterConfig after, String remedy) {
    List<ZoneShortage> fresh = new ArrayList<>();
    for (Dc dc : after.dcs()) {
      List<ZoneShortage> known = shortages(before, dc);
      shortages(after, dc).stream()
          .filter(shortage -> known.stream().noneMatch(shortage::isNoWorseThan))
          .forEach(fresh::add);
    }
    refuse(fresh, remedy);
  }

  private static List<ZoneShortage> shortages(ClusterConfig config, Dc dc) {
    return ZoneShortage.in(new Layout(config), dc, _ -> true);
  }

  private static void refuse(List<ZoneShortage> shortages, String remedy) {
    if (!shortages.isEmpty()) {
      throw Failure.usage(
          shortages.stream()
              .map(ZoneShortage::text)
              .collect(
                  Collectors.joining(
                      "; ", "the loss of one zone would then not be survived: ", remedy)));
    }
  }

  /** A node of release 0.9.3 would refuse a file with zones, and not start again. */
  static void requireReadable(ClusterConfig before, ClusterConfig after) {
    if (namesAny(before) || !namesAny(after)) {
      return;
    }
    try (Probe probe = new Probe(before)) {
      List<DcState> states =
          before.dcs().stream().map(probe::state).filter(Objects::nonNull).toList();
      if (!states.isEmpty() && states.stream().noneMatch(ZoneChanges::knowsZones)) {
        throw Failure.failed(
            "zones need cluster version %s: upgrade all nodes. migrate status names those that are behind"
                .formatted(ClusterVersion.V0_10_0.release()));
      }
    }
  }

  private static boolean namesAny(ClusterConfig config) {
    return config.dcs().stream().anyMatch(dc -> Zones.areNamed(config, dc));
  }

  private static boolean knowsZones(DcState state) {
    VersionApi.Recorded recorded = state.clusterVersion();
    return recorded != null && recorded.number() >= ClusterVersion.V0_10_0.number();
  }

  /** A new machine names its zone if its data center's others do, and only then. */
  static void requireZoneAsOthers(ClusterConfig config, Machine machine) {
    boolean areNamed = Zones.areNamed(config, machine.dc());
    if (areNamed && machine.zone() == null) {
      throw Failure.usage(
          "the %s has zones, so %s needs zone=NAME. %s"
              .formatted(machine.dc(), machine.name(), describe(config, machine.dc())));
    }
    if (!areNamed && machine.zone() != null && config.dcs().contains(machine.dc())) {
      throw unnamed(machine.dc());
    }
  }

  static Failure unnamed(Dc dc) {
    return Failure.usage(
        "the other nodes of the " + dc + " have no zones; give them with feedshift zones name");
  }

  /** What there is to say about the zones of machines that have just got their roles. */
  public static String describeNew(ClusterConfig config, Dc dc) {
    return describe(config, dc)
        + (Zones.areNamed(config, dc)
            ? " It survives the loss of any one zone."
            : " Roles that were left open are spread evenly over the lines. Add zone=NAME to each line if you can.");
  }

  /** One sentence on a data center's zones. */
  public static String describe(ClusterConfig config, Dc dc) {
    if (!Zones.areNamed(config, dc)) {
      return "No zones are known in the %s, so the loss of one may lose saved events."
          .formatted(dc);
    }
    List<Node> nodes =
        config.nodes().stream().filter(node -> node.dc() == dc && !config.isDrained(node)).toList();
    return Zones.group(nodes, Node::zone).stream()
        .map(zone -> zone.size() + " in zone " + Objects.requireNonNull(zone.getFirst().zone()))
        .collect(Collectors.joining(", ", "Of the " + dc + "'s nodes, there are ", "."));
  }
}
