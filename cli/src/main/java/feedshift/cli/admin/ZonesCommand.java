package feedshift.cli.admin;

import feedshift.cli.admin.NodesCommand.Scope;
import feedshift.cli.cluster.Target;
import feedshift.cli.cluster.ZoneChanges;
import feedshift.cli.console.Failure;
import feedshift.cli.sizing.LogPlanner;
import feedshift.cli.sizing.Machine;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Zones;
import feedshift.core.placement.ZoneRisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "zones",
    description = "Names the nodes' zones, and makes a cluster survive the loss of one.")
public final class ZonesCommand {
  @Command(description = "Records each node's zone in the cluster file. It moves nothing.")
  void name(
      @Mixin Target target,
      @Parameters(
              paramLabel = "HOSTS_FILE",
              description =
                  "Lines as deploy takes them, with zone=NAME for every node of a data center.")
          Path hosts)
      throws IOException {
    List<Machine> lines = Machine.read(hosts);
    // The zones are facts, so they are taken however unsafe they are.
    ClusterConfig named = target.edit(config -> ZoneChanges.name(config, lines), (_, _) -> {});
    named.dcs().forEach(dc -> System.out.println(ZoneChanges.describe(named, dc)));
    Target.printHowToSpread(named);
    System.out.println("Then see what is unsafe: feedshift zones check");
  }

  @Command(
      description =
          "Says what the loss of a zone would stop or lose, and how to mend that. It exits with 1 if there is anything.")
  void check(@Mixin Scope scope) throws InterruptedException {
    ClusterConfig config = scope.target.read();
    List<String> unsafe = new ArrayList<>();
    try (Inventory inventory = new Inventory(scope.target)) {
      for (Dc dc : scope.dcs()) {
        System.out.println(ZoneChanges.describe(config, dc));
        List<String> findings =
            Zones.areNamed(config, dc)
                ? findings(inventory, dc)
                : List.of("Name them with: feedshift zones name HOSTS_FILE");
        findings.forEach(finding -> System.out.println("  " + finding));
        if (findings.isEmpty()) {
          System.out.println("  It survives the loss of any one zone.");
        } else {
          unsafe.add(dc.toString());
        }
      }
    }
    if (!unsafe.isEmpty()) {
      throw Failure.failed(
          "the " + String.join(" and the ", unsafe) + " may not survive the loss of a zone");
    }
  }

  @Command(description = "Plans the log's seats anew where two of a partition share a zone.")
  void mend(@Mixin Scope scope) throws IOException {
    ClusterConfig before = scope.target.read();
    List<Dc> dcs = scope.dcs().stream().filter(dc -> Zones.areNamed(before, dc)).toList();
    if (dcs.isEmpty()) {
      throw Failure.usage("no zones are known; give them with feedshift zones name");
    }
    if (mended(before, dcs).equals(before)) {
      System.out.println("The plan for the log's seats is as safe as its nodes allow.");
    } else {
      Target.printHowToSpread(scope.target.edit(config -> mended(config, dcs)));
      System.out.println("The log's replicas then move by themselves.");
    }
    System.out.println("Shards move at the next: feedshift nodes rebalance");
    System.out.println("See what is left with: feedshift zones check");
  }

  private static ClusterConfig mended(ClusterConfig config, List<Dc> dcs) {
    ClusterConfig mended = config;
    for (Dc dc : dcs) {
      mended = LogPlanner.mend(mended, dc);
    }
    return mended;
  }

  private static List<String> findings(Inventory inventory, Dc dc) throws InterruptedException {
    JsonNode status = inventory.requireStatus(dc);
    inventory.take(dc); // which learns where the seats are
    Layout layout = inventory.layout();
    return ZoneRisk.in(layout, dc, copies(layout, status)).stream()
        .map(risk ->
            "Unsafe: "
                + risk.text()
                + ". "
                + (risk.needsMachines()
                    ? howToGetMachines(risk.role())
                    : howToMove(layout.config(), dc, risk.role())))
        .toList();
  }

  private static String howToGetMachines(Role role) {
    return role == Role.CONTROL || role == Role.HUB
        ? "Stop one, and move it with: feedshift nodes replace NODE --host ADDRESS --zone ZONE"
        : "Add one with: feedshift nodes add NAME DC CORES " + role + " zone=ZONE";
  }

  private static String howToMove(ClusterConfig config, Dc dc, Role role) {
    if (role == Role.ROW) {
      return "Move them with: feedshift nodes rebalance --wait";
    }
    return LogPlanner.mend(config, dc).equals(config)
        ? "Their seats are on their way; follow them with: feedshift nodes list"
        : "Move them with: feedshift zones mend";
  }

  /** The nodes of each shard's row copies, also in a second move's source until it is freed. */
  private static List<int[]> copies(Layout layout, JsonNode status) {
    List<JsonNode> shards = new ArrayList<>(status.path("shards").valueStream().toList());
    status
        .at("/reshard/source_shards")
        .valueStream()
        .filter(shard -> !shard.path("holders").isEmpty())
        .forEach(shards::add);
    return shards.stream()
        .map(shard ->
            IntStream.range(0, layout.config().nodes().size())
                .filter(node ->
                    NodeCopies.names(layout.config(), "rows", layout.node(node)).test(shard))
                .toArray())
        .toList();
  }
}
