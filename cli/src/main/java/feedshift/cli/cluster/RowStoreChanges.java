package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.cli.sizing.Machine;
import feedshift.cli.sizing.ShardPlanner;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterConfig.Reshard;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits of a cluster file's row stores. */
public final class RowStoreChanges {
  private RowStoreChanges() {}

  /**
   * With a further row store on these machines, which is split as {@code deploy} would split it.
   */
  public static ClusterConfig add(
      ClusterConfig config, List<Machine> lines, int shards, @Nullable Integer contentShards) {
    return add(config, config.dcs(), lines, shards, contentShards);
  }

  /** The same, where only some data centers must have machines. */
  public static ClusterConfig add(
      ClusterConfig config,
      List<Dc> dcs,
      List<Machine> lines,
      int shards,
      @Nullable Integer contentShards) {
    for (Machine line : lines) {
      if (!List.of(Role.ROW).containsAll(line.roles())) {
        throw Failure.usage("a row store takes only row nodes, unlike " + line.name());
      }
    }
    List<Machine> machines = lines.stream().map(line -> line.with(List.of(Role.ROW))).toList();
    for (Dc dc : config.dcs()) {
      long count = machines.stream().filter(machine -> machine.dc() == dc).count();
      if (count < config.rowCopies() && (count > 0 || dcs.contains(dc))) {
        throw Failure.usage(
            "the hosts file needs at least %d machines in the %s"
                .formatted(config.rowCopies(), dc));
      }
    }
    int content =
        contentShards != null
            ? contentShards
            : ShardPlanner.contentShards(machines, shards, config.rowCopies());
    Sharding sharding = sharding(shards, content);
    ClusterConfig grown = config;
    for (Machine machine :
        content > 0 ? ShardPlanner.dedicate(machines, content, config.rowCopies()) : machines) {
      List<Node> nodes = new ArrayList<>(NodeChanges.add(grown, machine).nodes());
      nodes.add(nodes.removeLast().holding(machine.holds()));
      grown = config.withNodes(nodes);
    }
    return withStore(config, grown.nodes(), sharding);
  }

  /** With a further row store that has as many local processes as the present one. */
  public static ClusterConfig addLocal(
      ClusterConfig config, LocalFolder folder, int shards, int contentShards) {
    ClusterConfig grown = config;
    for (Node node : rowNodes(config).toList()) {
      if (config.rowStoreOf(node) == newestInUse(config, node.dc())) {
        grown = LocalPlan.withAnother(grown, node.dc(), Role.ROW, folder);
      }
    }
    return withStore(config, grown.nodes(), sharding(shards, contentShards));
  }

  private static Sharding sharding(int shards, int contentShards) {
    if (shards <= contentShards) {
      throw Failure.usage("--shards must be more than the " + contentShards + " content shards");
    }
    return new Sharding(shards, contentShards);
  }

  private static ClusterConfig withStore(ClusterConfig before, List<Node> all, Sharding sharding) {
    List<Reshard> stores = new ArrayList<>(before.reshards());
    stores.add(
        new Reshard(sharding, all.stream().skip(before.nodes().size()).map(Node::name).toList()));
    return before.withNodes(all).withReshards(stores);
  }

  /**
   * With those nodes of some data centers drained that belong neither to one of these stores nor to
   * the last.
   */
  public static ClusterConfig retireAllBut(
      ClusterConfig config, List<Dc> dcs, Set<Integer> rowStores) {
    List<String> names =
        rowNodes(config)
            .filter(node -> dcs.contains(node.dc()))
            .filter(node -> !rowStores.contains(config.rowStoreOf(node)))
            .filter(node -> config.rowStoreOf(node) < config.reshards().size())
            .map(Node::name)
            .toList();
    return NodeChanges.setDrained(config, names, true);
  }

  /**
   * Makes a node that is being added one of its data center's newest row store, if it is a row
   * node.
   */
  static ClusterConfig join(ClusterConfig config, Node node) {
    int rowStore = newestInUse(config, node.dc());
    if (rowStore == 0 || !node.roles().contains(Role.ROW)) {
      return config;
    }
    List<Reshard> stores = new ArrayList<>(config.reshards());
    Reshard store = stores.get(rowStore - 1);
    stores.set(
        rowStore - 1,
        new Reshard(
            store.sharding(),
            Stream.concat(store.nodes().stream(), Stream.of(node.name())).toList()));
    return config.withReshards(stores);
  }

  /** The last row store whose nodes are not all drained. */
  public static int newestInUse(ClusterConfig config) {
    return rowNodes(config).mapToInt(config::rowStoreOf).max().orElse(0);
  }

  /** The same for one data center, unless that is only joining. */
  static int newestInUse(ClusterConfig config, Dc dc) {
    return rowNodes(config)
        .filter(node -> node.dc() == dc)
        .mapToInt(config::rowStoreOf)
        .max()
        .orElse(newestInUse(config));
  }

  /** A row store's nodes, less the drained ones. */
  public static List<Node> activeNodes(ClusterConfig config, int rowStore) {
    return rowNodes(config).filter(node -> config.rowStoreOf(node) == rowStore).toList();
  }

  private static Stream<Node> rowNodes(ClusterConfig config) {
    return config.nodes().stream().filter(node -> config.activeRoles(node).contains(Role.ROW));
  }
}
