package feedshift.cli.node;

import feedshift.cli.cluster.Target;
import feedshift.cli.console.Failure;
import feedshift.consensus.RaftGroups;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterFile;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.LogSeats;
import feedshift.core.config.Role;
import feedshift.core.fence.Fence;
import feedshift.gateway.server.GatewayRole;
import feedshift.host.RealHost;
import feedshift.host.Release;
import feedshift.host.Restart;
import feedshift.host.archive.ObjectStores;
import feedshift.store.apply.StoreWarmup;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground, until SIGTERM or Ctrl-C.")
public final class NodeCommand implements Callable<Integer> {
  private static final int METRICS_PORT_OFFSET = 2000;

  /** A stop must end even if a disk hangs. */
  private static final int LEAVING_SECONDS = 3;

  /** Which node to run. */
  static final class Flags {
    @Mixin Target target = new Target();

    @Option(
        names = "--name",
        required = true,
        paramLabel = "NODE",
        description = "The node's name in the cluster file.")
    String name = "";

    @Option(
        names = "--new-cluster",
        description =
            "Let the log and control groups start from nothing. For a cluster's first start only: it is refused if the other data center has a history.")
    boolean newCluster;

    @Option(
        names = "--metrics",
        description =
            "Serve /metrics, /healthz and /readyz over HTTP, "
                + METRICS_PORT_OFFSET
                + " above the node's port.")
    boolean metrics;
  }

  @Mixin Flags flags = new Flags();

  @Override
  public Integer call() throws InterruptedException {
    try (LogOutput output = new LogOutput()) {
      return run(output);
    }
  }

  /**
   * Only the lost disks knew where the log's seats had moved, so a new log waits for its founders.
   */
  static void requireFounders(ClusterConfig config, Dc dc) {
    List<String> drained =
        config.nodes().stream()
            .filter(node -> node.dc() == dc && node.roles().contains(Role.LOG))
            .limit(LogSeats.founderCount(config, dc))
            .filter(config::isDrained)
            .map(Node::name)
            .toList();
    if (!drained.isEmpty()) {
      throw Failure.usage(
          "this file cannot start a new cluster, since its first log nodes include drained ones: %s. Make a new file with feedshift deploy, or leave out --new-cluster if this node joins a cluster that has run before"
              .formatted(String.join(", ", drained)));
    }
  }

  private int run(LogOutput output) throws InterruptedException {
    ClusterConfig config = ClusterFile.read(flags.target.file());
    Layout layout = new Layout(config);
    int number = Target.nodeNumber(config, flags.name);
    Node node = layout.node(number);
    Logger log = LoggerFactory.getLogger(NodeCommand.class);
    log.info(
        "Starting {} in {} as {} on {}:{}, pid {}, release {}",
        node.name(),
        node.dc(),
        node.roles(),
        node.host(),
        node.port(),
        ProcessHandle.current().pid(),
        Release.NAME);
    // The host listens at once, and must turn no peer away before the roster has been read.
    layout.startAt(ClusterVersion.OLDEST);
    RealHost host = RealHost.endingBy(output::closeAndHalt, layout, number);
    if (flags.newCluster && FolderLabel.isNew(host.disk())) {
      requireFounders(config, node.dc());
    }
    Restart.serve(host);
    host.tuneProcess();
    AtomicReference<@Nullable RaftGroups> raft = new AtomicReference<>();
    AtomicBoolean isRunning = new AtomicBoolean();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  log.info("Stopping {}", node.name());
                  RaftGroups groups = raft.get();
                  if (groups != null) {
                    groups
                        .leave()
                        .completeOnTimeout(null, LEAVING_SECONDS, TimeUnit.SECONDS)
                        .join();
                  }
                  host.close();
                  if (isRunning.get()) {
                    // A stop that was asked for is a success, but the JVM would report 128 plus the
                    // signal.
                    output.closeAndHalt(0);
                  }
                },
                "stop"));
    if (flags.newCluster) {
      Roles.markNewCluster(node, host.disk());
    }
    Fence fence =
        new Fence(
            host,
            layout,
            why -> {
              log.error("The node stops: {}", why);
              output.closeAndHalt(Failure.USAGE);
            });
    boolean isFirstStart = FolderLabel.isNew(host.disk());
    Roles roles =
        Roles.start(
            host, layout, fence, archive -> ObjectStores.open(archive, host::crash), raft::set);
    BooleanSupplier gatewayIsReady =
        node.roles().contains(Role.GATEWAY) ? GatewayRole.start(host, layout)::isReady : () -> true;
    // At any later start, the replay of what the node holds warms the same code up.
    BooleanSupplier isWarm =
        isFirstStart && node.roles().stream().anyMatch(StoreWarmup.ROLES::contains)
            ? warmUp(host, node.roles(), log)
            : () -> true;
    BooleanSupplier isReady =
        () -> roles.isReady() && gatewayIsReady.getAsBoolean() && isWarm.getAsBoolean();
    host.serveNodeApi(isReady);
    if (flags.metrics) {
      host.serveMetrics(metricsPort(node), isReady);
    }
    ClusterWatch watch = new ClusterWatch(flags.target.file(), config, host, fence);
    isRunning.set(true);
    try {
      for (boolean wasReady = false; ; Thread.sleep(250)) {
        watch.poll();
        if (isReady.getAsBoolean() != wasReady) {
          wasReady = !wasReady;
          log.info("{} is {}", node.name(), wasReady ? "ready" : "no longer ready");
        }
      }
    } finally {
      isRunning.set(false);
    }
  }

  /** Rehearses beside the roles, which work meanwhile. The result tells whether that has ended. */
  private static BooleanSupplier warmUp(RealHost host, List<Role> roles, Logger log) {
    Thread rehearsal =
        Thread.ofPlatform()
            .daemon()
            .name("rehearsal")
            .uncaughtExceptionHandler((_, e) -> log.warn("This node goes on without warming up", e))
            .start(() -> {
              roles.forEach(role -> StoreWarmup.run(host, role));
              log.info("The warm-up of this first start has ended");
            });
    return () -> !rehearsal.isAlive();
  }

  public static int metricsPort(Node node) {
    if (node.port() + METRICS_PORT_OFFSET > 0xffff) {
      throw Failure.usage(
          "the port of " + node.name() + " is too high to have a metrics port above it");
    }
    return node.port() + METRICS_PORT_OFFSET;
  }
}
