package feedshift.harness.busy;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/** Draws the moments at which machines stop and go on. It has no clock, and sends no signal. */
final class Pauses {
  /** How soon a machine that loses nothing is looked at again. */
  private static final double CALM_MS = 250;

  /** From this millisecond on, the machine is stopped, or runs. */
  record Change(double atMs, Machine machine, boolean stops) {}

  private final Steal steal;
  private final RandomGenerator random;
  private final PriorityQueue<Change> coming =
      new PriorityQueue<>(Comparator.comparingDouble(Change::atMs));

  Pauses(List<Machine> machines, Steal steal, RandomGenerator random) {
    this.steal = steal;
    this.random = random;
    machines.forEach(machine -> coming.add(new Change(0, machine, false)));
  }

  Change next() {
    Change change = coming.remove();
    Steal.Loss loss = steal.at(change.machine(), change.atMs() / 1000);
    if (loss.share() == 0) {
      coming.add(
          new Change(change.atMs() + (change.stops() ? 0 : CALM_MS), change.machine(), false));
    } else {
      double pauseMs = random.nextDouble(loss.shortestPauseMs(), loss.longestPauseMs());
      double lastsMs = change.stops() ? pauseMs : pauseMs * (1 - loss.share()) / loss.share();
      coming.add(new Change(change.atMs() + lastsMs, change.machine(), !change.stops()));
    }
    return change;
  }
}
