package feedshift.simulation;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link Overlap}'s storms. They lose no disk, since its procedures lose all that they may. */
final class Storms implements AutoCloseable {
  private static final Set<Nemesis.Fault> KINDS =
      EnumSet.complementOf(
          EnumSet.of(
              Nemesis.Fault.EMPTY_DISK,
              Nemesis.Fault.OLD_DISK,
              Nemesis.Fault.DAMAGE,
              Nemesis.Fault.FOREIGN_FOLDER,
              Nemesis.Fault.REPLACE,
              Nemesis.Fault.BAD_SECTORS));

  private final Trial trial;
  private final RandomGenerator random;

  /** A third of the runs have no storm, so that nothing excuses a failed call. */
  private final double chance;

  private @Nullable Script storm;
  private long beganAt;

  Storms(Trial trial, RandomGenerator random) {
    this.trial = trial;
    this.random = random;
    chance = 0.3 * random.nextInt(3);
  }

  void maybeBegin() {
    if (isCalm() && random.nextDouble() < chance) {
      beganAt = trial.clients.micros();
      storm = Script.fork(trial.world, () -> trial.clients.excusing(this::rage));
    }
  }

  void awaitCalm() {
    trial.cluster.await(this::isCalm, Overlap.PATIENCE, () -> "the storm goes on");
  }

  /** The start of the storm that goes on, or else the present, by the clients' clock. */
  long calmUntil() {
    return isCalm() ? trial.clients.micros() : beganAt;
  }

  @Override
  public void close() {
    if (storm != null) {
      storm.close();
    }
  }

  private boolean isCalm() {
    return storm == null || storm.isDone();
  }

  private void rage() {
    Nemesis nemesis = new Nemesis(trial.cluster, _ -> "procedures overlap", KINDS);
    nemesis.start();
    trial.world.runFor(Duration.ofMillis(random.nextInt(1000, 6000)));
    nemesis.stop();
  }
}
