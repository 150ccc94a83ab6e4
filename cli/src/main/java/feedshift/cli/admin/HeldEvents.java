package feedshift.cli.admin;

import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import feedshift.core.api.DcState;
import feedshift.core.api.HeldBack;
import feedshift.core.config.Dc;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The events of an abandoned data center that the survivor has, and does not show yet. */
final class HeldEvents {
  /** How long the count may stand still. It covers an election, and a restart of a store node. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final Duration POLL = Duration.ofMillis(200);

  private final Probe probe;
  private final Dc gone;

  HeldEvents(Probe probe, Dc gone) {
    this.probe = probe;
    this.gone = gone;
  }

  /** The one data center that the other has abandoned. */
  static Dc abandonedSide(Probe probe) {
    List<Dc> abandoned =
        Stream.of(Dc.values())
            .filter(dc -> {
              DcState other = probe.state(dc.other());
              return other != null && other.isServing() && DcState.isAbandoned(other.peerLineage());
            })
            .toList();
    if (abandoned.size() != 1) {
      throw Failure.usage("say with --dc which data center is gone");
    }
    return abandoned.getFirst();
  }

  /** Says how many there are, by a state in which the survivor has gone on alone. */
  void announce(DcState state) {
    System.out.printf(Locale.ROOT, "It holds back %,d events of the %s.%n", countIn(state), gone);
    if (countIn(state) > 0) {
      System.out.printf(
          """
          The %1$s may have shown others before them, which never arrived. A refill shows them all in their order.
          If the disks of the %1$s are gone for good, run: feedshift abandon --dc %1$s --show-rest
          """,
          gone);
    }
  }

  /** Returns once all are visible. A new leader of control must be told again. */
  void show(DcState start) throws InterruptedException {
    long left = countIn(start);
    Deadline patience = Deadline.after(PATIENCE);
    try (ProgressLine progress = new ProgressLine()) {
      while (left > 0) {
        if (patience.hasPassed()) {
          throw Failure.failed(
              "%d events are still held back. Check that the nodes of the %s are ready, and run this again"
                  .formatted(left, gone.other()));
        }
        probe.showRestIn(gone.other());
        Thread.sleep(POLL);
        DcState state = probe.state(gone.other());
        if (state != null && state.hasGoneOnAlone() && countIn(state) < left) {
          left = countIn(state);
          patience = Deadline.after(PATIENCE);
        }
        progress.show(String.format(Locale.ROOT, "%,d events are left", left));
      }
    }
    System.out.printf(
        Locale.ROOT, "It now shows the %,d events that it had held back.%n", countIn(start));
  }

  private static long countIn(DcState state) {
    HeldBack held = state.heldBack();
    return held == null ? 0 : held.events();
  }
}
