package feedshift.gateway.write;

import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes writes from the HTTP loops to the log in rounds, with one append for each partition. A
 * packet costs a small machine more than its bytes, so the more appends a round has sent, the later
 * the next one leaves. A round does not wait for the answers to earlier ones, and a write that
 * follows a lull leaves at once. The figures are in journal/acks.md.
 */
final class AppendRounds implements Executor {
  static final Duration GAP_PER_APPEND = Duration.ofNanos(350_000);
  static final Duration LEAST_GAP = Duration.ofMillis(2);
  static final Duration LONGEST_GAP = Duration.ofMillis(4);

  private final Loop loop;
  private final IntSupplier sendAppends;
  private Loop.@Nullable Timer timer;

  // These two are guarded by this object, since other threads add writes.
  private List<Runnable> waiting = new ArrayList<>();
  private boolean isPlanned;

  /** {@code sendAppends} sends what a round's tasks have queued, and counts its appends. */
  AppendRounds(Loop loop, IntSupplier sendAppends) {
    this.loop = loop;
    this.sendAppends = sendAppends;
  }

  /** Runs a task on the loop, in order, just before the next round leaves. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    if (add(task)) {
      loop.execute(this::leave);
    }
  }

  /** Ends the gap early. Call it when the log has answered everything, and so has time to spare. */
  void hurry() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      loop.execute(this::leave);
    }
  }

  private void leave() {
    timer = null;
    take().forEach(Runnable::run);
    int appends = sendAppends.getAsInt();
    if (appends > 0) {
      long gap =
          Math.clamp(
              appends * GAP_PER_APPEND.toNanos(), LEAST_GAP.toNanos(), LONGEST_GAP.toNanos());
      gap = gap * feedshift.runtime.Trial.get("round", 100) / 100;
      timer = loop.schedule(Duration.ofNanos(gap), this::leave);
    } else if (staysPlanned()) {
      loop.execute(this::leave);
    }
  }

  /** Returns whether the loop must be woken. */
  private synchronized boolean add(Runnable task) {
    waiting.add(task);
    boolean wakes = !isPlanned;
    isPlanned = true;
    return wakes;
  }

  private synchronized List<Runnable> take() {
    List<Runnable> tasks = waiting;
    waiting = new ArrayList<>();
    return tasks;
  }

  private synchronized boolean staysPlanned() {
    isPlanned = !waiting.isEmpty();
    return isPlanned;
  }
}
