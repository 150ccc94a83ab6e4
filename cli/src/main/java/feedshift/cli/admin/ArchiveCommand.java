package feedshift.cli.admin;

import feedshift.cli.cluster.Gateways;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.core.api.ArchiveApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.host.client.ToolClient;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "archive", description = "Says which cluster may erase texts in an archive.")
public final class ArchiveCommand {
  /** Covers a call to the archive for each log node, a few more, and one to the other nodes. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofSeconds(1);

  @Command(
      description = {
        "Makes this cluster the one that may overwrite a data center's archive, as erasure does.",
        "Run it after you set up or upgrade an archive, after a join, and after all log nodes of both data centers were down together.",
        "Never run it in a copy of a cluster that still uses its original's archive."
      })
  void claim(
      @Mixin Target target,
      @Option(
              names = "--dc",
              paramLabel = "DC",
              required = true,
              description = "The data center whose archive it is: east or west.")
          Dc dc)
      throws InterruptedException {
    ClusterConfig config = target.read();
    if (!config.dcs().contains(dc)) {
      throw Failure.usage("the cluster has no " + dc);
    }
    if (config.archiveOf(dc) == null) {
      throw Failure.usage("the cluster file names no archive for the " + dc);
    }
    Layout layout = new Layout(config);
    int[] silent = claimThroughAnyNode(layout, dc).silentNodes();
    System.out.printf("This cluster now owns the archive of the %s.%n", dc);
    if (silent.length > 0) {
      System.out.printf(
          "These log nodes did not answer, and get the key from the others when they run this release: %s%n",
          Arrays.stream(silent).mapToObj(layout::nameOf).collect(Collectors.joining(", ")));
    }
  }

  private static ArchiveApi.Claimed claimThroughAnyNode(Layout layout, Dc dc)
      throws InterruptedException {
    Deadline patience = Deadline.after(PATIENCE);
    Failure failure = new Failure(Failure.UNREACHABLE, "no log node of the " + dc + " answers");
    try (ToolClient client = new ToolClient(layout)) {
      while (!patience.hasPassed()) {
        for (int node : layout.nodes(dc, Role.LOG)) {
          try {
            return client.call(node, ArchiveApi.CLAIM, Method.NONE, TIMEOUT);
          } catch (Refused refusal) {
            if (refusal.reason() != Refused.Reason.UNREACHABLE) {
              failure = Failure.failed(explain(layout.nameOf(node), refusal));
            }
          }
        }
        Thread.sleep(RETRY);
      }
    }
    throw failure;
  }

  private static String explain(String node, Refused refusal) {
    return switch (refusal.reason()) {
      case TIMEOUT -> node + " or its archive does not answer";
      case NOT_READY -> node + " has yet to start with this release and the archive's setting";
      default ->
          node
              + " cannot claim the archive: "
              + Gateways.printable(String.valueOf(refusal.getMessage()));
    };
  }
}
