package feedshift.simhost;

import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** A loop whose tasks are events of the world. */
final class SimLoop implements Loop {
  private static final long TASK_DELAY_NANOS = 20_000;
  private static final long DISK_POLL_NANOS = 10_000_000;

  private record Way(Lane lane, int node) {}

  private final SimWorld world;
  private final SimHost host;
  private final SplittableRandom random;
  private final Map<Way, SimConnection> connections = new HashMap<>();
  private final Volume volume;
  private final ArrayDeque<Runnable> behindTheDisk = new ArrayDeque<>();
  private boolean waitsForDisk;
  private long lastTaskDue;

  SimLoop(SimWorld world, SimHost host) {
    this.world = world;
    this.host = host;
    random = world.random().split();
    volume = host.disk().volume();
  }

  @Override
  public void execute(Runnable task) {
    world.afterSyncs(() -> {
      long due = world.nanoTime() + 1 + world.random().nextLong(TASK_DELAY_NANOS);
      lastTaskDue = Math.max(lastTaskDue, due);
      world.agenda().add(lastTaskDue, host, () -> run(task));
    });
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable unlessCancelled =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    Timer timer =
        world
            .agenda()
            .add(world.nanoTime() + Math.max(1, delay.toNanos()), host, () -> run(unlessCancelled));
    return () -> {
      isCancelled.set(true);
      timer.cancel();
    };
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public <Q, R> void call(
      int node, Method<Q, R> method, Q request, Duration timeout, Reply<R> reply) {
    var call = new SimCall<>(world, connection(Lane.CALLS, node), method, onThisLoop(reply));
    call.expireAfter(this, timeout);
    call.start(request);
  }

  @Override
  public <Q, R> void transfer(
      Lane lane, int node, Method<Q, R> method, Q request, Duration patience, Reply<R> reply) {
    var call = new SimCall<>(world, connection(lane, node), method, onThisLoop(reply));
    call.expireWithoutProgress(this, patience);
    call.start(request);
  }

  private <R> Reply<R> onThisLoop(Reply<R> reply) {
    return new Reply<>() {
      @Override
      public void answered(R answer) {
        run(() -> reply.answered(answer));
      }

      @Override
      public void refused(Refused refusal) {
        run(() -> reply.refused(refusal));
      }

      @Override
      public void arriving() {
        run(reply::arriving);
      }
    };
  }

  @Override
  public <Q> void send(int node, Method<Q, ?> method, Q request) {
    new SimCall<>(world, connection(Lane.CALLS, node), method, null).start(request);
  }

  @Override
  public void keepWarm(Lane lane, int node) {}

  private void run(Runnable task) {
    if (waitsForDisk) {
      behindTheDisk.add(task);
      return;
    }
    long before = volume.changesWhileHung();
    task.run();
    if (volume.changesWhileHung() > before) {
      waitsForDisk = true;
      awaitDisk();
    } else {
      waitIfStalled();
    }
  }

  private void awaitDisk() {
    if (volume.isHung()) {
      world.agenda().add(world.nanoTime() + DISK_POLL_NANOS, host, this::awaitDisk);
      return;
    }
    waitsForDisk = false;
    while (host.isAlive() && !waitsForDisk && !behindTheDisk.isEmpty()) {
      behindTheDisk.remove().run();
      waitIfStalled();
    }
  }

  private void waitIfStalled() {
    if (world.isStalled() && !waitsForDisk) {
      waitsForDisk = true;
      world.agenda().add(world.nanoTime(), host, this::awaitDisk);
    }
  }

  private SimConnection connection(Lane lane, int node) {
    return connections.computeIfAbsent(
        new Way(lane, node), _ -> new SimConnection(world, host, node));
  }
}
