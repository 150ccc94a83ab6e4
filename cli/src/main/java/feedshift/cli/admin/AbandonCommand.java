package feedshift.cli.admin;

import feedshift.cli.cluster.Probe;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "abandon",
    description = {
      "Declares a data center gone, so that the other one stops waiting for it.",
      "The other one shows its events as far as their order is known, and holds back the rest.",
      "Send no app to it afterwards. It can return only through refill, which keeps what its disks hold."
    })
public final class AbandonCommand implements Callable<Integer> {
  /** Covers an election, and the silence that control waits for. */
  private static final Duration WAIT = Duration.ofSeconds(20);

  @Mixin Target target = new Target();

  @Option(
      names = "--dc",
      description =
          "The data center that is gone: east or west. Once it is abandoned, --show-rest needs none.")
  @Nullable Dc named;

  @Option(
      names = "--show-rest",
      description =
          "Also shows its events that are held back, although earlier ones may never have arrived. This cannot be undone.")
  boolean showsRest;

  private Dc gone = Dc.WEST;

  /** Whether control's leader took the last call. It refuses while it counts mirrored events. */
  private boolean isHeard;

  private @Nullable DcState lastState;

  @Override
  public Integer call() throws InterruptedException {
    ClusterConfig config = target.read();
    if (config.dcs().size() == 1) {
      throw Failure.usage("this cluster has only one data center");
    }
    if (named == null && !showsRest) {
      throw Failure.usage("say with --dc which data center is gone");
    }
    try (Probe probe = new Probe(config)) {
      gone = named == null ? HeldEvents.abandonedSide(probe) : named;
      Dc survivor = gone.other();
      DcState before = RefillCommand.awaitState(probe, survivor);
      if (before == null) {
        throw whyNot(probe);
      }
      if (before.isServing() && before.peerLineage() == 0) {
        RefillCommand.requireExpectsAJoin(target, survivor);
      }
      if (!Deadline.after(WAIT).await(() -> tryToAbandon(probe))) {
        throw whyNot(probe);
      }
      System.out.printf(
          "The %s goes on alone. To bring the %s back, start its nodes and run: feedshift refill --dc %s%n",
          survivor, gone, gone);
      HeldEvents held = new HeldEvents(probe, gone);
      if (showsRest) {
        held.show(Objects.requireNonNull(lastState));
      } else {
        held.announce(Objects.requireNonNull(lastState));
      }
    }
    return 0;
  }

  private boolean tryToAbandon(Probe probe) {
    isHeard = probe.abandonPeerOf(gone.other());
    DcState state = probe.state(gone.other());
    lastState = state;
    return state != null && state.hasGoneOnAlone();
  }

  private Failure whyNot(Probe probe) {
    DcState state = probe.state(gone.other());
    if (state == null) {
      return new Failure(Failure.UNREACHABLE, "control in the " + gone.other() + " has no leader");
    }
    if (!state.isServing()) {
      return Failure.failed(state.why());
    }
    if (!isHeard || state.mayHideMirrored()) {
      return Failure.failed(
          "the %1$s goes on alone once it has counted its events from the %2$s. Check that the nodes of the %1$s are ready and run this release, and run this again"
              .formatted(gone.other(), gone));
    }
    return Failure.failed(
        "the %s still serves or takes writes, so it is left alone. Stop its nodes first. The %s must also run this release, and be through any backlog of those events"
            .formatted(gone, gone.other()));
  }
}
