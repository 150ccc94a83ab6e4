package feedshift.runtime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** A loop that passes all work on to another. A subclass may redirect its calls, or silence it. */
public abstract class ForwardingLoop implements Loop {
  private final Loop inner;

  protected ForwardingLoop(Loop inner) {
    this.inner = inner;
  }

  /** The node that gets the calls which are made to a node. */
  protected int target(int node) {
    return node;
  }

  /** What runs in place of a task. */
  protected Runnable wrap(Runnable task) {
    return task;
  }

  /** What gets a call's outcome in place of its reply. */
  protected <R> Reply<R> wrap(Reply<R> reply) {
    return reply;
  }

  @Override
  public void execute(Runnable task) {
    inner.execute(wrap(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return inner.schedule(delay, wrap(task));
  }

  @Override
  public RandomGenerator random() {
    return inner.random();
  }

  @Override
  public <Q, R> void call(
      int node, Method<Q, R> method, Q request, Duration timeout, Reply<R> reply) {
    inner.call(target(node), method, request, timeout, wrap(reply));
  }

  @Override
  public <Q, R> void transfer(
      Lane lane, int node, Method<Q, R> method, Q request, Duration patience, Reply<R> reply) {
    inner.transfer(lane, target(node), method, request, patience, wrap(reply));
  }

  @Override
  public <Q> void send(int node, Method<Q, ?> method, Q request) {
    inner.send(target(node), method, request);
  }

  @Override
  public void keepWarm(Lane lane, int node) {
    inner.keepWarm(lane, target(node));
  }
}
