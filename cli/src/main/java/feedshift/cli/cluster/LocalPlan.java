package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.cli.sizing.DeployPlanner;
import feedshift.cli.sizing.Heaps;
import feedshift.cli.sizing.Secrets;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import feedshift.host.os.NodeMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The nodes of a local cluster, and their share of this machine. */
public final class LocalPlan {
  static final String HOST = ClusterConfig.LOCAL_HOST;
  private static final int CORES = 32;
  private static final boolean SMALL_MACHINE = CORES <= 4;
  private static final int PORTS_PER_NODE = 3;
  private static final int MOST_GATEWAY_HEAP_MB = 1536;
  private static final int MOST_LOG_CACHE_MB = 320;
  private static final int MOST_ROW_CACHE_MB = 1792;

  /** With less, the two further processes would take too much of the memory and the cores. */
  private static final int LEAST_GB_FOR_TWO_LIST_NODES = 16;

  /** Like nodes of one data center. Each gets memory in proportion to its weight. */
  private record Group(String name, int count, int weight, List<Role> roles) {}

  private static final List<Group> GROUPS =
      List.of(
          new Group("gateway", 2, 2, List.of(Role.GATEWAY)),
          new Group("log", 3, 3, List.of(Role.LOG, Role.CONTROL)),
          new Group("row", 3, 3, List.of(Role.ROW)),
          new Group("list", 1, 5, List.of(Role.LIST)));

  private LocalPlan() {}

  /** A new cluster, which has no ports or folders until it is {@link #placed}. */
  public static ClusterConfig create(
      @Nullable Integer shards, @Nullable Integer partitions, @Nullable Double memoryGb) {
    return create(shards, partitions, memoryGb, null);
  }

  /** The same with a chosen number of list copies. Each copy has a list node. */
  public static ClusterConfig create(
      @Nullable Integer shards,
      @Nullable Integer partitions,
      @Nullable Double memoryGb,
      @Nullable Integer listCopies) {
    double gb = memoryGb == null ? defaultMemoryGb() : memoryGb;
    int lists = Objects.requireNonNullElse(listCopies, gb >= LEAST_GB_FOR_TWO_LIST_NODES ? 2 : 1);
    List<Node> nodes = new ArrayList<>();
    for (Dc dc : Dc.values()) {
      for (Group group : GROUPS) {
        int count = group.roles().contains(Role.LIST) ? lists : group.count();
        for (int i = 1; i <= count; i++) {
          String name = dc + "-" + group.name() + "-" + i;
          // A list node applies every event, so its threads set the speed of an import.
          int cores = group.roles().contains(Role.LIST) && CORES >= 16 ? CORES / 4 : CORES / 8;
          nodes.add(Node.unplaced(name, dc, group.roles(), Math.clamp(cores, 1, 8), 0));
        }
      }
    }
    ClusterConfig config =
        new ClusterConfig(
                ClusterConfig.FORMAT,
                Secrets.next(),
                Secrets.next(),
                Secrets.next(),
                Objects.requireNonNullElse(partitions, SMALL_MACHINE ? 2 : 4),
                Objects.requireNonNullElse(shards, 16),
                3,
                SMALL_MACHINE ? 100 : 50,
                DeployPlanner.INJECTED_LIST_MICROS,
                DeployPlanner.INJECTED_ROW_MICROS,
                nodes)
            .withListCopies(lists)
            .withId(Secrets.next());
    return resized(config, gb);
  }

  /** A new cluster whose other nodes share the list nodes' memory. */
  public static ClusterConfig withoutListNodes(ClusterConfig config) {
    List<Node> others =
        config.nodes().stream().filter(node -> !node.roles().contains(Role.LIST)).toList();
    return resized(config.withNodes(others).withListCopies(1), totalMb(config) / 1024.0);
  }

  public static boolean isLocal(ClusterConfig config) {
    return config.runsLocally();
  }

  /** With one more node, sized like the others of its kind. It is last in the list. */
  public static ClusterConfig withAnother(
      ClusterConfig config, Dc dc, Role role, LocalFolder folder) {
    if (PORTS_PER_NODE * (config.nodes().size() + 1) >= LocalPorts.BLOCK_SIZE) {
      throw Failure.usage(
          "a local cluster has no room for more than " + config.nodes().size() + " nodes");
    }
    List<Node> like =
        config.nodes().stream()
            .filter(node -> node.dc() == dc && node.roles().contains(role))
            .toList();
    String name = dc + "-" + role + "-" + (like.size() + 1);
    // If someone has named zones, the nodes of a role go on taking them in turn.
    String zone = like.get(Math.max(0, like.size() - Zones.LEAST)).zone();
    Node added =
        Node.unplaced(name, dc, List.of(role), like.getFirst().cores(), like.getFirst().heapMb())
            .withCacheMb(like.getFirst().cacheMb())
            .inZone(zone);
    return placed(NodeChanges.append(config, added), folder, config.nodes().getFirst().port());
  }

  /**
   * Shares the memory by weight. What gateways and caches cannot use goes to the stores' heaps. A
   * list node refuses writes once it is full, and a backfill spills to the disk that the log has
   * too.
   */
  public static ClusterConfig resized(ClusterConfig config, double memoryGb) {
    ToDoubleFunction<Node> weight = n -> weight(n) * part(config, n);
    double mbPerWeight = 1024 * memoryGb / config.nodes().stream().mapToDouble(weight).sum();
    ClusterConfig byWeight =
        changed(config, n -> withMemory(n, (int) (mbPerWeight * weight.applyAsDouble(n))));
    ClusterConfig capped = changed(byWeight, LocalPlan::capped);
    ToIntFunction<Node> shares = n -> (int) (sharesOfSpare(n) * part(config, n));
    int spareMb =
        (totalMb(byWeight) - totalMb(capped)) / config.nodes().stream().mapToInt(shares).sum();
    return changed(capped, n -> n.withHeapMb(n.heapMb() + shares.applyAsInt(n) * spareMb));
  }

  /** A pair of list nodes has the memory of one, since spare copies take only what is left. */
  private static double part(ClusterConfig config, Node node) {
    return node.roles().contains(Role.LIST) ? 1.0 / config.listCopiesOrDefault() : 1;
  }

  /** A list node touches only what its data takes, so it can be given more. */
  private static int sharesOfSpare(Node node) {
    return node.roles().contains(Role.LIST) ? 2 : node.roles().contains(Role.ROW) ? 1 : 0;
  }

  private static Node capped(Node node) {
    if (node.roles().contains(Role.GATEWAY) || node.roles().equals(List.of(Role.CONTROL))) {
      return node.withHeapMb(Math.min(node.heapMb(), MOST_GATEWAY_HEAP_MB));
    }
    int mostMb = node.roles().contains(Role.ROW) ? MOST_ROW_CACHE_MB : MOST_LOG_CACHE_MB;
    return node.cacheMb() == null ? node : node.withCacheMb(Math.min(node.cacheMb(), mostMb));
  }

  private static int totalMb(ClusterConfig config) {
    return config.nodes().stream()
        .mapToInt(n -> n.heapMb() + Objects.requireNonNullElse(n.cacheMb(), 0))
        .sum();
  }

  /** The machine is not the cluster's own, so caches are set, and the page cache comes on top. */
  private static Node withMemory(Node node, int memoryMb) {
    if (!node.hasCache()) {
      return node.withHeapMb(memoryMb);
    }
    int heapMb = Math.min(memoryMb - memoryMb / 4, Heaps.forWork(memoryMb));
    return node.withHeapMb(heapMb).withCacheMb(memoryMb - heapMb);
  }

  /** Sets ports and data folders. A folder that was moved or copied thus uses its own data. */
  public static ClusterConfig placed(ClusterConfig config, LocalFolder folder, int firstPort) {
    return changed(
        config,
        n -> {
          int port = firstPort + PORTS_PER_NODE * config.nodes().indexOf(n);
          String url =
              n.roles().contains(Role.GATEWAY) ? "http://" + HOST + ":" + (port + 2) : null;
          return n.withAddress(HOST, port, port + 1, url)
              .withDataDir(folder.data().resolve(n.name()).toString());
        });
  }

  public static ClusterConfig withPids(ClusterConfig config, Map<String, ProcessHandle> running) {
    return changed(
        config,
        n -> {
          ProcessHandle process = running.get(n.name());
          return process == null ? n : n.withPid(process.pid());
        });
  }

  /** With what 19 JVMs need besides their heaps, 4.5 GiB stays within 8. */
  private static double defaultMemoryGb() {
    double machineGb = NodeMemory.ofThisMachine().limitMb() / 1024.0;
    return CORES < 16 || machineGb < 60 ? 4.5 : 16;
  }

  private static int weight(Node node) {
    return GROUPS.stream()
        .filter(group -> !Collections.disjoint(group.roles(), node.roles()))
        .mapToInt(Group::weight)
        .sum();
  }

  private static ClusterConfig changed(ClusterConfig c, UnaryOperator<Node> change) {
    return c.withNodes(c.nodes().stream().map(change).toList());
  }
}
