package feedshift.cli.admin;

import feedshift.cli.cluster.Probe;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "abandon",
    description = {
      "Declares a data center gone, so that the other one stops waiting for it.",
      "Send no app to it afterwards. It can return only through refill, which keeps what its disks hold."
    })
public final class AbandonCommand implements Callable<Integer> {
  /** Covers an election, and the silence that control waits for. */
  private static final Duration WAIT = Duration.ofSeconds(20);

  @Mixin Target target = new Target();

  @Option(
      names = "--dc",
      required = true,
      description = "The data center that is gone: east or west.")
  Dc gone = Dc.WEST;

  @Override
  public Integer call() {
    ClusterConfig config = target.read();
    if (config.dcs().size() == 1) {
      throw Failure.usage("this cluster has only one data center");
    }
    Dc survivor = gone.other();
    try (Probe probe = new Probe(config)) {
      if (!Deadline.after(WAIT)
          .await(() -> probe.abandonPeerOf(survivor) && hasAbandoned(probe.state(survivor)))) {
        throw whyNot(probe.state(survivor));
      }
    }
    System.out.printf(
        "The %s goes on alone. To bring the %s back, start its nodes and run: feedshift refill --dc %s%n",
        survivor, gone, gone);
    return 0;
  }

  private static boolean hasAbandoned(@Nullable DcState state) {
    return state != null && DcState.isAbandoned(state.peerLineage());
  }

  private Failure whyNot(@Nullable DcState state) {
    if (state == null) {
      return new Failure(Failure.UNREACHABLE, "control in the " + gone.other() + " has no leader");
    }
    return Failure.failed(
        !state.isServing()
            ? state.why()
            : state.peerLineage() == 0
                ? "the " + gone + " has never joined"
                : "the %s still serves, so it is left alone. Stop its nodes first. The %s must also run release 0.9.0 or later"
                    .formatted(gone, gone.other()));
  }
}
