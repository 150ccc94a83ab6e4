package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.Dc;
import feedshift.core.DcApi;
import feedshift.core.DcState;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Lets a data center that has restarted as a whole serve without reaching the other.",
      "Run it only if its disks are its newest. It holds until the next such restart."
    })
final class VouchCommand implements Callable<Integer> {
  /** Covers an election in control. */
  private static final Duration WAIT = Duration.ofSeconds(15);

  @Mixin Target target = new Target();

  @Option(names = "--dc", required = true, description = "The waiting data center: east or west.")
  Dc dc = Dc.WEST;

  @Override
  public Integer call() {
    ClusterConfig config = target.read();
    int[] control = new Layout(config).nodes(dc, Role.CONTROL);
    if (control.length == 0) {
      throw Failure.usage("the cluster has no " + dc);
    }
    try (Probe probe = new Probe(config)) {
      DcState state =
          Deadline.after(WAIT)
                  .await(() -> probe.firstAnswer(control, DcApi.VOUCH, Method.NONE) != null)
              ? probe.state(dc)
              : null;
      if (state == null) {
        throw new Failure(
            Failure.UNREACHABLE,
            "control in the %s has no leader: start all its control nodes".formatted(dc));
      }
      if (!state.isServing()) {
        throw Failure.failed(state.why());
      }
    }
    System.out.printf("The %s goes on from its own disks.%n", dc);
    return 0;
  }
}
