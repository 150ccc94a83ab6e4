package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.cli.sizing.DeployPlanner;
import feedshift.cli.sizing.Heaps;
import feedshift.cli.sizing.JoinPlanner;
import feedshift.cli.sizing.LogPlanner;
import feedshift.cli.sizing.Machine;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Hosts;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Edits of a cluster file's nodes. A new place takes its ports and folder after the pattern of the
 * others.
 */
public final class NodeChanges {
  private NodeChanges() {}

  public static ClusterConfig add(ClusterConfig config, Machine machine) {
    List<Role> roles = machine.roles().isEmpty() ? List.of(Role.ROW) : machine.roles();
    if (!List.of(Role.ROW, Role.LOG, Role.GATEWAY).containsAll(roles)) {
      throw Failure.usage(
          "only row nodes and gateways, and log nodes, can be added, unlike " + machine.name());
    }
    ZoneChanges.requireZoneAsOthers(config, machine);
    return append(config, nodeOn(config, machine, roles, holds(config, machine, roles)));
  }

  /** Adds the machines of a second data center, whose row nodes are of the newest row store. */
  public static ClusterConfig join(ClusterConfig config, List<Machine> unassigned) {
    List<Machine> machines =
        JoinPlanner.assign(
            config, config.shardingOf(RowStoreChanges.newestInUse(config)), unassigned);
    ClusterConfig joined = config;
    for (Machine machine : machines) {
      joined = withLast(joined, nodeOn(joined, machine, machine.roles(), machine.holds()));
    }
    List<String> forWrites = new ArrayList<>(config.writeGateways());
    forWrites.addAll(JoinPlanner.writeGateways(machines));
    return LogPlanner.found(joined.withWriteGateways(forWrites), Dc.WEST);
  }

  private static Node nodeOn(
      ClusterConfig config, Machine machine, List<Role> roles, Sharding.@Nullable Kind holds) {
    Node model =
        config.nodes().stream()
            .filter(node -> node.roles().contains(roles.getFirst()))
            .findFirst()
            .orElse(config.nodes().getFirst());
    int heapMb = Heaps.of(machine, roles, Map.of());
    Node unplaced =
        Node.unplaced(machine.name(), machine.dc(), roles, machine.cores(), heapMb)
            .holding(holds)
            .inZone(machine.zone())
            .withDataDir(Path.of(model.dataDir()).resolveSibling(machine.name()).toString());
    return placed(config, machine.bound(unplaced), machine.host());
  }

  /**
   * Where only some row nodes take content, a further one is for feeds unless it says otherwise.
   */
  private static Sharding.@Nullable Kind holds(
      ClusterConfig config, Machine machine, List<Role> roles) {
    boolean isDivided =
        RowStoreChanges.activeNodes(config, RowStoreChanges.newestInUse(config, machine.dc()))
            .stream()
            .filter(node -> node.dc() == machine.dc())
            .anyMatch(node -> node.holds() != null);
    return machine.holds() == null && isDivided && roles.contains(Role.ROW)
        ? Sharding.Kind.FEEDS
        : machine.holds();
  }

  static ClusterConfig append(ClusterConfig config, Node node) {
    ClusterConfig withNode = withLast(config, node);
    return node.roles().contains(Role.LOG) ? LogPlanner.add(config, withNode) : withNode;
  }

  static ClusterConfig withLast(ClusterConfig config, Node node) {
    List<Node> nodes = new ArrayList<>(config.nodes());
    nodes.add(node);
    return RowStoreChanges.join(config, node).withNodes(nodes);
  }

  /** The node keeps its number, and with it its place in every group and shard. */
  public static ClusterConfig move(ClusterConfig config, String name, String host) {
    int number = Target.nodeNumber(config, name);
    List<Node> nodes = new ArrayList<>(config.nodes());
    Node old = nodes.get(number);
    nodes.set(
        number, placed(config, old, Hosts.parse(host)).withIncarnation(old.incarnation() + 1));
    return config.withNodes(nodes);
  }

  /** For a node that is being replaced. Log seats that then share a zone are planned anew. */
  public static ClusterConfig moveToZone(ClusterConfig config, String name, String zone) {
    int number = Target.nodeNumber(config, name);
    List<Node> nodes = new ArrayList<>(config.nodes());
    Node old = nodes.set(number, nodes.get(number).inZone(zone));
    if (old.zone() == null) {
      throw ZoneChanges.unnamed(old.dc());
    }
    ClusterConfig moved = config.withNodes(nodes);
    return old.roles().contains(Role.LOG) ? LogPlanner.mend(moved, old.dc()) : moved;
  }

  /**
   * Drains one role of the nodes. Without one, that is the row store if a node has it, or else the
   * log.
   */
  public static ClusterConfig setDrained(
      ClusterConfig config, List<String> names, @Nullable Role role, boolean drained) {
    List<Node> nodes =
        names.stream().map(name -> config.nodes().get(Target.nodeNumber(config, name))).toList();
    List<Node> ofLog = nodes.stream().filter(node -> drainedRole(node, role) == Role.LOG).toList();
    ClusterConfig changed =
        setDrained(
            config,
            nodes.stream().filter(node -> !ofLog.contains(node)).map(Node::name).toList(),
            drained);
    for (Dc dc : ofLog.stream().map(Node::dc).distinct().toList()) {
      changed =
          LogPlanner.setDrained(
              changed,
              dc,
              ofLog.stream().filter(node -> node.dc() == dc).map(Node::name).toList(),
              drained);
    }
    return changed;
  }

  private static Role drainedRole(Node node, @Nullable Role asked) {
    return Stream.of(Role.ROW, Role.LOG)
        .filter(role -> node.roles().contains(role) && (asked == null || asked == role))
        .findFirst()
        .orElseThrow(() ->
            Failure.usage(
                "only row nodes and log nodes can be drained, each of its own role, and %s has %s"
                    .formatted(node.name(), node.roles())));
  }

  public static ClusterConfig setDrained(
      ClusterConfig config, List<String> names, boolean drained) {
    names.forEach(name -> Target.nodeNumber(config, name));
    Set<String> all = new TreeSet<>(config.drained());
    if (drained) {
      all.addAll(names);
    } else {
      all.removeAll(names);
    }
    return config.withDrained(List.copyOf(all));
  }

  /** A node keeps its ports if they are free. On its own host they count as taken. */
  private static Node placed(ClusterConfig config, Node node, String host) {
    Set<Integer> taken = new HashSet<>();
    config.nodes().stream()
        .filter(other -> other.host().equals(host))
        .forEach(other -> {
          taken.add(other.port());
          if (other.url() != null) {
            taken.add(URI.create(other.url()).getPort());
          }
        });
    int lowest = config.nodes().stream().mapToInt(Node::port).min().orElseThrow();
    int port = firstFree(node.port() == 0 ? lowest : node.port(), taken);
    URI model =
        node.url() != null
            ? URI.create(node.url())
            : config.nodes().stream()
                .map(Node::url)
                .filter(Objects::nonNull)
                .map(URI::create)
                .min(Comparator.comparingInt(URI::getPort))
                .orElseThrow();
    taken.add(port);
    String url =
        node.roles().contains(Role.GATEWAY)
            ? DeployPlanner.url(model.getScheme(), host, firstFree(model.getPort(), taken))
            : null;
    return node.withAddress(host, port, 0, url).withPid(0);
  }

  private static int firstFree(int from, Set<Integer> taken) {
    return IntStream.iterate(from, port -> port + 1)
        .filter(port -> !taken.contains(port))
        .findFirst()
        .orElseThrow();
  }
}
