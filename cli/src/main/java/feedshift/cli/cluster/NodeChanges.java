package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.cli.sizing.DeployPlanner;
import feedshift.cli.sizing.Heaps;
import feedshift.cli.sizing.JoinPlanner;
import feedshift.cli.sizing.Machine;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterConfig.Reshard;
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
    if (!List.of(Role.ROW, Role.GATEWAY).containsAll(roles)) {
      throw Failure.usage("only row nodes and gateways can be added, unlike " + machine.name());
    }
    return append(config, machine, roles, holds(config, machine, roles));
  }

  /** Adds the machines of a second data center, whose row nodes are of the newest row store. */
  public static ClusterConfig join(ClusterConfig config, List<Machine> unassigned) {
    List<Machine> machines = JoinPlanner.assign(config, unassigned);
    ClusterConfig joined = config;
    for (Machine machine : machines) {
      joined = append(joined, machine, machine.roles(), machine.holds());
    }
    List<Reshard> stores = new ArrayList<>(config.reshards());
    if (!stores.isEmpty()) {
      Reshard newest = stores.removeLast();
      Stream<String> rows =
          machines.stream().filter(it -> it.roles().contains(Role.ROW)).map(Machine::name);
      stores.add(
          new Reshard(newest.sharding(), Stream.concat(newest.nodes().stream(), rows).toList()));
    }
    List<String> forWrites = new ArrayList<>(config.writeGateways());
    forWrites.addAll(JoinPlanner.writeGateways(machines));
    return joined.withReshards(stores).withWriteGateways(forWrites);
  }

  private static ClusterConfig append(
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
            .withDataDir(Path.of(model.dataDir()).resolveSibling(machine.name()).toString());
    return append(config, placed(config, machine.bound(unplaced), machine.host()));
  }

  /**
   * Where only some row nodes take content, a further one is for feeds unless it says otherwise.
   */
  private static Sharding.@Nullable Kind holds(
      ClusterConfig config, Machine machine, List<Role> roles) {
    boolean isDivided =
        config.nodes().stream()
            .filter(node -> node.dc() == machine.dc() && node.roles().contains(Role.ROW))
            .anyMatch(node -> node.holds() != null);
    return machine.holds() == null && isDivided && roles.contains(Role.ROW)
        ? Sharding.Kind.FEEDS
        : machine.holds();
  }

  static ClusterConfig append(ClusterConfig config, Node node) {
    List<Node> nodes = new ArrayList<>(config.nodes());
    nodes.add(node);
    return config.withNodes(nodes);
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
