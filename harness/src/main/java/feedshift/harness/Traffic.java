package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** One machine's open-loop live traffic, from its start until {@link #stop}. */
final class Traffic implements AutoCloseable {
  private static final int REQUESTS_PER_LANE = 1500;

  private static final Duration SETTLE_PATIENCE = Duration.ofMinutes(2);

  /** Every position before {@code low} was sent, and none from {@code high} on. */
  record Reach(long low, long high) {
    Reach with(Reach other) {
      return new Reach(Math.min(low, other.low), Math.max(high, other.high));
    }
  }

  private final long origin;
  private final List<LaneDriver> drivers = new ArrayList<>();
  private final Queue<Probes.Outcome> unjudged = new ConcurrentLinkedQueue<>();
  private final Handovers handovers;
  private volatile @Nullable RuntimeException failure;

  /** Opens its connections now, and starts at the {@link System#nanoTime} {@code origin}. */
  Traffic(Rig rig, Workload workload, Plan plan, Team team, long first, long origin) {
    List<Share> shares = team.shares();
    this.origin = origin;
    double requestsPerSecond = plan.rates().requestsPerSecond(plan.shape());
    OwnWrites ownWrites = new OwnWrites(workload, plan.shape() == Shape.APP);
    for (Share share : shares) {
      long wanted = (long) Math.ceil(requestsPerSecond / share.count() / REQUESTS_PER_LANE);
      int lanes = Math.clamp(wanted, 1, Math.max(1, Rig.CORES / shares.size()));
      EpochWatch epochs = new EpochWatch();
      for (int i = 0; i < lanes; i++) {
        Swell swell = Swell.of(plan, share.dc());
        Lane lane =
            new Lane(
                rig, workload, plan, swell, share.split(i, lanes), first, origin, rig.nextLoop());
        long seed = new Dice(plan.seed()).fork(first).roll(2L * lane.share().rank() + share.dc());
        drivers.add(
            new LaneDriver(
                lane,
                new SplittableRandom(seed),
                epochs,
                ownWrites,
                unjudged::add,
                cause -> failure = cause));
      }
    }
    drivers.forEach(driver -> driver.lane.loop().execute(driver::start));
    handovers = new Handovers(team, drivers);
  }

  /** Nanoseconds since the start. */
  long now() {
    return System.nanoTime() - origin;
  }

  /** The probes whose judgement depends on when the link was cut. */
  List<Probes.Outcome> unjudged() {
    return List.copyOf(unjudged);
  }

  void checkRunning() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  /** Sends nothing new, and waits for the outcome of all that was sent. */
  Reach stop() {
    close();
    Reach reach =
        drivers.stream()
            .map(driver -> CompletableFuture.supplyAsync(driver::reach, driver.lane.loop()).join())
            .reduce(Reach::with)
            .orElseThrow();
    long deadline = now() + SETTLE_PATIENCE.toNanos();
    while (!drivers.stream().allMatch(LaneDriver::isSettled)) {
      if (now() > deadline) {
        throw new RunFailed("some writes were never acknowledged");
      }
      Threads.sleep(Duration.ofMillis(50));
    }
    checkRunning();
    return reach;
  }

  @Override
  public void close() {
    handovers.close();
    drivers.forEach(LaneDriver::stop);
  }
}
