package feedshift.harness;

import feedshift.harness.busy.BusyOptions;
import feedshift.harness.busy.BusyRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The measured run. Exits with 1 if an answer was wrong, and with 2 if the run could not end. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    subcommands = CallsCommand.class,
    description =
        "Loads a history, moves it under live traffic, checks the answers, and prints the figures as JSON.")
public final class BenchCommand implements Callable<Integer> {
  /** All of a local cluster's heaps: enough for its list nodes and a backfill's spool. */
  private static final int HEAP_GB_AT_FULL_SCALE = 1760;

  private static final int LEAST_DEFAULT_HEAP_GB = 4;
  private static final long WIDE_CLUSTER_GB = 8;

  @Mixin private PlanOptions planOptions = new PlanOptions();

  @Option(
      names = "--listeners",
      paramLabel = "N",
      description = "Keeps N watchers of counters open, and reads the whole stream on both sides.")
  private int watchers = -1;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Use the running local cluster in this folder.")
  private @Nullable Path dir;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Use the running cluster that this file describes.")
  private @Nullable Path config;

  @Option(
      names = "--memory-gb",
      paramLabel = "N",
      description =
          "Memory for the local cluster that bench starts when given none. Default: enough for the scale.")
  private @Nullable Integer memoryGb;

  @Option(
      names = "--list-copies",
      paramLabel = "N",
      description = "List copies in the local cluster that bench starts: 1 or 2.")
  private @Nullable Integer listCopies;

  @Option(
      names = "--row-heap-mb",
      paramLabel = "MIB",
      description = "Growth: each local row node's heap. Default: half of --row-memory-mb.")
  private @Nullable Integer rowHeapMb;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Start local nodes with this bin/feedshift, to measure another release.")
  private @Nullable Path launcher;

  @Option(
      names = "--round",
      paramLabel = "N",
      description = "Run measured round N, counted from 1, on a cluster that is already loaded.")
  private @Nullable Integer round;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description =
          "Where rounds are remembered. Default: bench-state.json beside the cluster file.")
  private @Nullable Path stateFile;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "Write result.json, seconds.csv and latency.svg here, and the logs of a cluster that bench started.")
  private @Nullable Path out;

  @Mixin private BusyOptions busyOptions = new BusyOptions();
  @Mixin private TeamOptions teamOptions = new TeamOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    Progress progress = new Progress(System.err);
    try {
      Plan plan = planOptions.plan();
      if (dir != null && config != null) {
        throw new RunFailed("give --dir or --config, not both");
      }
      if (round != null && round < 1) {
        throw new RunFailed("--round counts from 1");
      }
      if (rowHeapMb != null
          && (config != null || rowHeapMb < 1 || rowHeapMb >= plan.rowMemoryMb())) {
        throw new RunFailed(
            "--row-heap-mb needs --shape growth on a local cluster, and must be below --row-memory-mb");
      }
      Path clusterFile = dir != null ? dir.resolve("cluster.json") : config;
      if (clusterFile != null && !planOptions.faults().isEmpty()) {
        throw new RunFailed(
            "--faults needs the cluster that bench starts: leave out --dir and --config");
      }
      if (listCopies != null && (clusterFile != null || listCopies < 1 || listCopies > 2)) {
        throw new RunFailed(
            "--list-copies takes 1 or 2, for the cluster that bench starts: leave out --dir and --config");
      }
      if (busyOptions.areGiven()) {
        if (clusterFile != null || !planOptions.faults().isEmpty()) {
          throw new RunFailed(
              "--starve and --stolen-cores start a cluster of their own: leave out --dir, --config and --faults");
        }
        BusyRun run =
            new BusyRun(
                busyOptions,
                plan.seed(),
                Objects.requireNonNull(spec).commandLine().getParseResult());
        return onNewCluster(
            plan,
            progress,
            (cluster, gb) ->
                run.execute(
                    cluster,
                    gb == 0 ? WIDE_CLUSTER_GB : gb,
                    // Another release may not know the field.
                    Objects.requireNonNullElse(listCopies, launcher == null ? 2 : 1),
                    Duration.ofSeconds(plan.warmUpS()),
                    () -> hasTraffic(cluster.clusterFile(), plan)));
      }
      return print(
          clusterFile != null
              ? run(clusterFile, null, plan, progress)
              : onNewCluster(
                  plan,
                  progress,
                  (cluster, gb) -> {
                    cluster.up(upOptions(gb));
                    FaultPlayer.prepare(cluster, planOptions.faults());
                    return run(cluster.clusterFile(), cluster, plan, progress);
                  }));
    } catch (RunFailed e) {
      progress.say("bench failed: " + e.getMessage());
      return 2;
    }
  }

  private List<String> upOptions(long gb) {
    List<String> options = new ArrayList<>();
    if (gb != 0) {
      options.addAll(List.of("--memory-gb", Long.toString(gb)));
    }
    if (listCopies != null) {
      options.addAll(List.of("--list-copies", listCopies.toString()));
    }
    return options;
  }

  /** The work starts the cluster, with so many GiB or with 0 for the default. */
  private <T> T onNewCluster(Plan plan, Progress progress, BiFunction<LocalCluster, Long, T> work) {
    if (plan.loadOnly() || round != null || teamOptions.member().parts() > 1) {
      throw new RunFailed(
          "--load-only, --round and --part need a running cluster: give --dir or --config");
    }
    try (LocalCluster cluster = new LocalCluster(null, launcher(), progress)) {
      progress.say("Starting a local cluster in " + cluster.dir());
      long neededGb = Math.round(plan.scale().fraction() * HEAP_GB_AT_FULL_SCALE);
      long gb =
          memoryGb != null
              ? memoryGb
              : neededGb > LEAST_DEFAULT_HEAP_GB ? Math.max(neededGb, 16) : 0;
      try {
        return work.apply(cluster, gb);
      } finally {
        if (out != null && Files.isDirectory(cluster.dir().resolve("logs"))) {
          cluster.copyLogsTo(out.resolve("logs"));
        }
      }
    }
  }

  /** {@code own} is the cluster if bench has started it. */
  private Report run(Path clusterFile, @Nullable LocalCluster own, Plan plan, Progress progress) {
    ClusterFile cluster = ClusterFile.read(clusterFile);
    try (Team team = teamOptions.meet(cluster, progress);
        Rig rig = new Rig(cluster, progress)) {
      Run run = new Run(rig, team, plan, stateFileOf(clusterFile));
      if (round != null) {
        run.expectRound(round);
      }
      run.listenWith(watchers);
      Path partitions = planOptions.partitions();
      if (partitions != null) {
        run.readPartitionsFrom(partitions);
      }
      if (own != null && !planOptions.faults().isEmpty()) {
        run.use(new FaultPlayer(rig, own, planOptions.faults()));
      }
      if (plan.shape() != Shape.GROWTH || config != null || !team.leads()) {
        return run.execute();
      }
      try (LocalRowNodes rows = new LocalRowNodes(rig, launcher(), clusterFile)) {
        rows.hold(
            plan.rowMemoryMb(), Objects.requireNonNullElse(rowHeapMb, plan.rowMemoryMb() / 2));
        run.use(rows);
        return run.execute();
      }
    }
  }

  private Path stateFileOf(Path clusterFile) {
    return stateFile != null ? stateFile : clusterFile.resolveSibling("bench-state.json");
  }

  /** The leading generator records its round just before it begins. */
  private boolean hasTraffic(Path clusterFile, Plan plan) {
    return !RunState.read(stateFileOf(clusterFile), ClusterFile.read(clusterFile), plan)
        .rounds()
        .isEmpty();
  }

  private String launcher() {
    return launcher == null ? LocalCluster.ownLauncher() : launcher.toAbsolutePath().toString();
  }

  private int print(Report report) {
    var stdout = Objects.requireNonNull(spec).commandLine().getOut();
    stdout.println(report.line());
    stdout.flush();
    if (out != null) {
      report.writeTo(out);
    }
    return report.exitCode();
  }
}
