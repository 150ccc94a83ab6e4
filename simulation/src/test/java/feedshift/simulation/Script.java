package feedshift.simulation;

import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A test's steps that wait for the world beside other such steps. Its thread only holds its stack:
 * it runs while the world's thread waits for it, so a seed still repeats its run.
 */
final class Script implements AutoCloseable {
  private static final long POLL_NANOS = 1_000_000;

  /** Unwinds a script that is closed before its end. */
  private static final class Closed extends RuntimeException {}

  private final SimWorld world;
  private final Semaphore ownTurn = new Semaphore(0);
  private final Semaphore worldsTurn = new Semaphore(0);
  private boolean isDone;
  private boolean isClosed;
  private @Nullable Throwable failure;

  private Script(SimWorld world) {
    this.world = world;
  }

  static Script fork(SimWorld world, Runnable steps) {
    Script script = new Script(world);
    Thread.ofPlatform().daemon().start(() -> script.run(steps));
    world.after(Duration.ZERO, script::resume);
    return script;
  }

  boolean isDone() {
    return isDone;
  }

  /** Drops the steps that are left. */
  @Override
  public void close() {
    isClosed = true;
    resume();
  }

  /** Lets the world run, and looks at the condition every millisecond. */
  private boolean await(BooleanSupplier condition, long endNanos) {
    if (!condition.getAsBoolean()) {
      poll(condition, endNanos);
      worldsTurn.release();
      awaitTurn();
    }
    return condition.getAsBoolean();
  }

  private void poll(BooleanSupplier condition, long endNanos) {
    world.after(
        Duration.ofNanos(Math.min(POLL_NANOS, endNanos - world.nanoTime())),
        () -> {
          if (condition.getAsBoolean() || world.nanoTime() >= endNanos) {
            resume();
          } else {
            poll(condition, endNanos);
          }
        });
  }

  private void run(Runnable steps) {
    try {
      awaitTurn();
      steps.run();
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      isDone = true;
      worldsTurn.release();
    }
  }

  private void awaitTurn() {
    ownTurn.acquireUninterruptibly();
    if (isClosed) {
      throw new Closed();
    }
  }

  private void resume() {
    if (isDone) {
      return;
    }
    world.setWaiter(this::await);
    ownTurn.release();
    worldsTurn.acquireUninterruptibly();
    world.setWaiter(null);
    if (failure != null && !isClosed) {
      throw new AssertionError(failure.getMessage(), failure);
    }
  }
}
