package feedshift.harness;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job on one machine, told step by step. */
@Command(
    name = "demo",
    mixinStandardHelpOptions = true,
    description =
        "Starts two data centers, moves a million feed entries under traffic, rolls back, moves again, and checks it all.")
public final class DemoCommand implements Callable<Integer> {
  private static final Scale SCALE = Scale.ofFraction(1 / 1900.0);
  private static final int PHASE_S = 5;

  /** At these rates nearly every event is a request of its own, so traffic follows the cores. */
  private static final Rates RATES =
      Rates.of(SCALE, Math.min(Rig.CORES, 16) / 4.0, Math.min(Rig.CORES, 16) / 1.5);

  @Option(names = "--keep", description = "Leave the cluster running afterwards.")
  private boolean keep;

  @Override
  public Integer call() {
    Progress progress = new Progress(System.out);
    try (LocalCluster local = new LocalCluster(null, progress)) {
      progress.say("Starting two data centers, 60 ms apart, in " + local.dir());
      local.up(List.of());
      ClusterFile cluster = ClusterFile.read(local.clusterFile());
      String dashboard = cluster.gateways(0).getFirst().resolve("/dashboard").toString();
      progress.say(
          "Watch it live at " + dashboard + " (the admin token is in " + local.clusterFile() + ")");
      Plan plan =
          new Plan(
              1,
              SCALE,
              Shape.STANDARD,
              RATES,
              PHASE_S,
              PHASE_S,
              PHASE_S,
              true,
              false,
              true,
              keep,
              false,
              false,
              0,
              0);
      Report report;
      try (Rig rig = new Rig(cluster, progress)) {
        report =
            new Run(rig, Team.alone(), plan, local.dir().resolve("bench-state.json")).execute();
      }
      if (report.exitCode() == 2) {
        return 2;
      }
      System.out.print(summary(report));
      if (keep) {
        local.keep();
        System.out.printf(
            "%nThe cluster is still up: %s%nStop it with: bin/feedshift local down --dir %s%n",
            dashboard, local.dir());
      }
      return report.exitCode();
    } catch (RunFailed e) {
      progress.say("The demo failed: " + e.getMessage());
      return 2;
    }
  }

  private static String summary(Report report) {
    return String.format(
        Locale.ROOT,
        """

        Moved %,.0f home-feed entries in each data center, on %.0f shared cores.
          live traffic         %,.0f events and %,.0f pages a second
          the move             %.1f s; rollback %.2f s; second move %.1f s
          page latency         median %.1f ms; p99 of the worst 10 s %.1f ms
          write latency        p99 %.1f ms during the move, %.1f ms before it
          seen everywhere in   %.0f ms at most
          refused writes       %.0f
          failed reads         %.0f
          checked              %,.0f answers, and all %,.0f entries of both data centers
          wrong answers        %.0f
        """,
        report.figure("entries"),
        report.figure("cores"),
        report.figure("events_per_s"),
        report.figure("pages_per_s"),
        report.figure("move_s"),
        report.figure("rollback_s"),
        report.figure("second_move_s"),
        report.figure("page_p50_ms"),
        report.figure("page_p99_worst_ms"),
        report.figure("ack_p99_ms"),
        report.figure("ack_p99_baseline_ms"),
        report.figure("visible_max_ms"),
        report.figure("refused_writes"),
        report.figure("failed_reads"),
        report.figure("checked"),
        report.figure("checked_entries"),
        report.figure("wrong"));
  }
}
