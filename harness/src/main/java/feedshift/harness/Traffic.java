package feedshift.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One machine's open-loop live traffic, from its start until {@link #stop}. */
final class Traffic implements AutoCloseable {
  /**
   * So many keep a loop about a tenth busy. A busier one falls behind whenever a host withholds
   * most of its core, and that would count as the cluster's latency.
   */
  private static final int REQUESTS_PER_LANE = 350;

  private static final long LONGEST_PARK_NANOS = 100_000_000;
  private static final Duration SETTLE_PATIENCE = Duration.ofMinutes(2);

  /** Every position before {@code low} was sent, and none from {@code high} on. */
  record Reach(long low, long high) {
    Reach with(Reach other) {
      return new Reach(Math.min(low, other.low), Math.max(high, other.high));
    }
  }

  private final long origin;
  private final List<Driver> drivers = new ArrayList<>();
  private final Queue<Probes.Outcome> unjudged = new ConcurrentLinkedQueue<>();
  private volatile boolean stopped;
  private volatile @Nullable RuntimeException failure;

  /** Opens its connections now, and starts at the {@link System#nanoTime} {@code origin}. */
  Traffic(Rig rig, Workload workload, Plan plan, List<Share> shares, long first, long origin) {
    this.origin = origin;
    double requestsPerSecond = plan.rates().requestsPerSecond(plan.shape());
    OwnWrites ownWrites = new OwnWrites(workload, plan.shape() == Shape.APP);
    for (Share share : shares) {
      long wanted = (long) Math.ceil(requestsPerSecond / share.count() / REQUESTS_PER_LANE);
      int lanes = Math.clamp(wanted, 1, Math.max(1, Rig.CORES / shares.size()));
      EpochWatch epochs = new EpochWatch();
      Floors floors = new Floors();
      for (int i = 0; i < lanes; i++) {
        Swell swell = Swell.of(plan, share.dc());
        Lane lane =
            new Lane(
                rig, workload, plan, swell, share.split(i, lanes), first, origin, rig.nextLoop());
        long seed = new Dice(plan.seed()).fork(first).roll(2L * lane.share().rank() + share.dc());
        drivers.add(new Driver(lane, new SplittableRandom(seed), epochs, floors, ownWrites));
      }
    }
    drivers.forEach(driver -> Thread.ofPlatform().daemon().name("pacer").start(driver::pace));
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
            .map(driver ->
                CompletableFuture.supplyAsync(driver.writes::reached, driver.lane.loop()).join())
            .map(position -> new Reach(position, position))
            .reduce(Reach::with)
            .orElseThrow();
    long deadline = now() + SETTLE_PATIENCE.toNanos();
    while (!drivers.stream().allMatch(Driver::isSettled)) {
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
    stopped = true;
  }

  /** A loop's timers are good to a millisecond only, so a parked thread wakes it on time. */
  private final class Driver {
    final Lane lane;
    final LiveWrites writes;
    private final LiveReads reads;
    private final Probes probes;
    private volatile long nextDue;

    Driver(
        Lane lane, SplittableRandom random, EpochWatch epochs, Floors floors, OwnWrites ownWrites) {
      this.lane = lane;
      reads = new LiveReads(lane, random, epochs, floors, ownWrites);
      probes = new Probes(lane, lane.plan().partitions() ? unjudged::add : null);
      writes = new LiveWrites(lane, random, this::onSaved);
    }

    private void onSaved(Kind kind, long number) {
      reads.onSaved(kind, number);
      if (kind == Kind.POST) {
        probes.onPostSaved((int) number);
      }
    }

    boolean isSettled() {
      return writes.isSettled() && reads.isSettled() && probes.isSettled();
    }

    void pace() {
      Thread pacer = Thread.currentThread();
      while (!stopped) {
        long wait = nextDue - now();
        if (wait > 0) {
          LockSupport.parkNanos(Math.min(wait, LONGEST_PARK_NANOS));
        } else {
          nextDue = Long.MAX_VALUE / 2;
          lane.loop().execute(() -> sendDue(pacer));
        }
      }
    }

    private void sendDue(Thread pacer) {
      try {
        long now = now();
        while (!stopped && Math.min(writes.nextDue(), reads.nextDue()) <= now) {
          if (writes.nextDue() <= reads.nextDue()) {
            writes.sendNext();
          } else {
            reads.sendNext();
          }
        }
        nextDue = Math.min(writes.nextDue(), reads.nextDue());
        LockSupport.unpark(pacer);
      } catch (RuntimeException e) {
        failure = e;
      }
    }
  }
}
