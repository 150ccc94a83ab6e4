package feedshift.cli.admin;

import feedshift.cli.cluster.LocalFolder;
import feedshift.cli.cluster.LocalPlan;
import feedshift.cli.cluster.Probe;
import feedshift.cli.cluster.RowStoreChanges;
import feedshift.cli.cluster.Target;
import feedshift.cli.cluster.ZoneFlags;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.local.LocalCluster;
import feedshift.cli.sizing.Machine;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.host.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Adds a row store to the cluster file. Control opens the move to it once it has that file. */
@Command(
    name = "reshard",
    description =
        "Makes an empty row store with another number of shards the target of a new move, which migrate then steers.")
public final class ReshardCommand implements Callable<Integer> {
  private static final Duration LOCAL_WAIT = Duration.ofMinutes(2);

  @Mixin Target target = new Target();

  @Option(
      names = "--shards",
      required = true,
      paramLabel = "N",
      description = "The new store's shards, with any content shards.")
  int shards;

  @Option(
      names = "--content-shards",
      paramLabel = "N",
      description =
          "How many of them hold only content. The default is deploy's, or 0 in a local cluster.")
  @Nullable Integer contentShards;

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "The new store's machines, as in deploy's hosts file. A local cluster takes none.")
  @Nullable Path hosts;

  @Mixin ZoneFlags zoneFlags = new ZoneFlags();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (shards < 1 || shards > Sharding.MOST_SHARDS) {
      throw Failure.usage("--shards must be from 1 to " + Sharding.MOST_SHARDS);
    }
    if (contentShards != null
        && (contentShards < 0 || contentShards > Sharding.MOST_CONTENT_SHARDS)) {
      throw Failure.usage("--content-shards must be from 0 to " + Sharding.MOST_CONTENT_SHARDS);
    }
    ClusterConfig config = target.read();
    if (LocalPlan.isLocal(config) != (hosts == null)) {
      throw Failure.usage(
          hosts == null
              ? "name the new store's machines with --hosts FILE"
              : "a local cluster starts its own nodes, so leave out --hosts");
    }
    List<Machine> machines = hosts == null ? List.of() : Machine.read(hosts);
    List<Dc> dcs = unabandonedDcs(config);
    Set<Integer> serving = storesAtRest(dcs);
    if (!isAddedAlready(config, machines, serving)) {
      UnaryOperator<ClusterConfig> add = addition(dcs, machines);
      config =
          target.edit(
              before -> RowStoreChanges.retireAllBut(add.apply(before), dcs, serving),
              zoneFlags::guard);
    }
    int rowStore = config.reshards().size();
    List<Node> nodes = RowStoreChanges.activeNodes(config, rowStore);
    System.out.printf(
        "Row store %d has %d shards, on %s.%n", rowStore, shards, String.join(", ", names(nodes)));
    if (hosts == null) {
      new LocalCluster(LocalFolder.existing(target))
          .launch(nodes.stream().filter(node -> dcs.contains(node.dc())).toList());
      awaitOpening(config, dcs, nodes);
    } else {
      Target.printHowToSpread(config);
      System.out.println(
          "Then start each new node, without --new-cluster: feedshift node --config FILE --name NODE");
    }
    System.out.println("The move to it begins at: feedshift migrate start");
    return 0;
  }

  private static List<Dc> unabandonedDcs(ClusterConfig config) {
    try (Probe probe = new Probe(config)) {
      for (Dc dc : config.dcs()) {
        DcState state = probe.state(dc);
        if (state != null && state.isServing() && DcState.isAbandoned(state.peerLineage())) {
          return List.of(dc);
        }
      }
    }
    return config.dcs();
  }

  private UnaryOperator<ClusterConfig> addition(List<Dc> dcs, List<Machine> machines)
      throws IOException {
    if (hosts != null) {
      return config -> RowStoreChanges.add(config, dcs, machines, shards, contentShards);
    }
    LocalFolder folder = LocalFolder.existing(target);
    return config ->
        RowStoreChanges.addLocal(
            config, folder, shards, Objects.requireNonNullElse(contentShards, 0));
  }

  /** A command that was cut short can thus be repeated. */
  private boolean isAddedAlready(
      ClusterConfig config, List<Machine> machines, Set<Integer> serving) {
    int last = config.reshards().size();
    Sharding sharding = config.shardingOf(last);
    List<String> names = names(RowStoreChanges.activeNodes(config, last));
    return !serving.contains(last)
        && sharding.count() == shards
        && (contentShards == null || sharding.contentShards() == contentShards)
        && (hosts == null
            ? !names.isEmpty()
            : names.equals(machines.stream().map(Machine::name).toList()));
  }

  /** The row stores that serve. It fails unless every data center can begin a move. */
  private Set<Integer> storesAtRest(List<Dc> dcs) throws InterruptedException {
    Set<Integer> serving = new HashSet<>();
    try (Inventory inventory = new Inventory(target)) {
      for (Dc dc : dcs) {
        JsonNode status = inventory.requireStatus(dc);
        if (!areAll(status, "finished") && !(status.has("reshard") && areAll(status, "idle"))) {
          throw Failure.failed(
              "not every shard in the %s is finished; see migrate status, and end that move with migrate finish"
                  .formatted(dc));
        }
        serving.add(status.at("/reshard/serving").asInt(0));
        for (Inventory.Entry entry : inventory.take(dc)) {
          // Earlier releases refuse a cluster file that has a second row store.
          if (entry.pid() != 0 && entry.isNeeded() && !entry.release().equals(Release.NAME)) {
            throw Failure.failed(
                "every node must run release %s, unlike %s"
                    .formatted(Release.NAME, entry.node().name()));
          }
        }
      }
    }
    return serving;
  }

  private void awaitOpening(ClusterConfig config, List<Dc> dcs, List<Node> nodes)
      throws InterruptedException {
    Deadline deadline = Deadline.after(LOCAL_WAIT);
    try (Inventory inventory = new Inventory(target)) {
      for (Dc dc : dcs) {
        while (!isOpen(inventory, dc, config.reshards().size(), nodes)) {
          if (deadline.hasPassed()) {
            throw Failure.failed(
                "the new store is not ready in the %s; see nodes list, and repeat this command"
                    .formatted(dc));
          }
          Thread.sleep(200);
        }
      }
    }
  }

  private static boolean isOpen(Inventory inventory, Dc dc, int rowStore, List<Node> nodes)
      throws InterruptedException {
    JsonNode status = inventory.status(dc);
    return status != null
        && status.at("/reshard/target").asInt(0) == rowStore
        && inventory.take(dc).stream()
            .noneMatch(entry ->
                entry.stale()
                    || (names(nodes).contains(entry.node().name())
                        && entry.health() != Probe.Health.READY));
  }

  private static boolean areAll(JsonNode status, String state) {
    return status
        .path("shards")
        .valueStream()
        .allMatch(shard -> shard.path("state").asString().equals(state));
  }

  private static List<String> names(List<Node> nodes) {
    return nodes.stream().map(Node::name).toList();
  }
}
