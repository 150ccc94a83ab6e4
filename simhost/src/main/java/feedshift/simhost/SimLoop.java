package feedshift.simhost;

import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A loop whose tasks are events of the world. */
final class SimLoop implements Loop {
  private static final long TASK_DELAY_NANOS = 20_000;

  private final SimWorld world;
  private final SimHost host;
  private final SplittableRandom random;
  private final Map<Integer, SimConnection> connections = new HashMap<>();
  private long lastTaskDue;

  SimLoop(SimWorld world, SimHost host) {
    this.world = world;
    this.host = host;
    random = world.random().split();
  }

  @Override
  public void execute(Runnable task) {
    long due = world.nanoTime() + 1 + world.random().nextLong(TASK_DELAY_NANOS);
    lastTaskDue = Math.max(lastTaskDue, due);
    world.agenda().add(lastTaskDue, host, task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return world.agenda().add(world.nanoTime() + Math.max(1, delay.toNanos()), host, task);
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public <Q, R> void call(
      int node, Method<Q, R> method, Q request, Duration timeout, Reply<R> reply) {
    SimCall<Q, R> call = new SimCall<>(world, connection(node), method, reply);
    call.expireWith(schedule(timeout, call::timeOut));
    call.start(request);
  }

  @Override
  public <Q> void send(int node, Method<Q, ?> method, Q request) {
    new SimCall<>(world, connection(node), method, null).start(request);
  }

  @Override
  public void keepWarm(int node) {}

  private SimConnection connection(int node) {
    return connections.computeIfAbsent(node, _ -> new SimConnection(world, host, node));
  }
}
