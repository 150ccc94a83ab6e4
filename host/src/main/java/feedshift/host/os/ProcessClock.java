package feedshift.host.os;

import feedshift.runtime.Loop.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that a process's nodes and their timers go by. It is the system's, unless {@link
 * #runFor} has been called. A cluster that is wholly inside one process cannot notice that this
 * clock stands still, and then needs no heartbeats.
 */
public final class ProcessClock {
  public static final ProcessClock SHARED = new ProcessClock(BootClock::nanoTime);

  /** A loop's own timers, which go by the system's clock. */
  public interface SystemTimers {
    Timer set(long nanos, Runnable task);
  }

  /** The clock is {@code behind} the system's, and stays within its bounds. */
  private record Run(long behind, long from, long until) {}

  private final LongSupplier system;
  private final List<Runnable> held = new ArrayList<>();
  private volatile @Nullable Run run;

  ProcessClock(LongSupplier system) {
    this.system = system;
  }

  public long nanoTime() {
    Run now = run;
    long time = system.getAsLong();
    return now == null ? time : Math.clamp(time - now.behind, now.from, now.until);
  }

  /**
   * Has the clock run for at least so long from now, and stand still afterwards. Make the first
   * call before any node starts.
   */
  public synchronized void runFor(Duration time) {
    Run before = run;
    long real = system.getAsLong();
    long now = before == null ? real : Math.min(real - before.behind, before.until);
    long until = Math.max(now + time.toNanos(), before == null ? now : before.until);
    run = new Run(real - now, now, until);
    held.forEach(Runnable::run);
    held.clear();
  }

  /** Sets a timer by this clock. */
  public Timer schedule(SystemTimers loop, long nanos, Runnable task) {
    if (run == null) {
      return loop.set(nanos, task);
    }
    Alarm alarm = new Alarm(loop, nanoTime() + nanos, task);
    alarm.set();
    return alarm::cancel;
  }

  private synchronized void setWhenRunning(Alarm alarm) {
    Run now = run;
    if (now != null && nanoTime() == now.until) {
      held.add(alarm::set);
    } else {
      alarm.set();
    }
  }

  private final class Alarm {
    private final SystemTimers loop;
    private final long due;
    private final Runnable task;
    private volatile boolean isCancelled;
    private volatile @Nullable Timer scheduled;

    Alarm(SystemTimers loop, long due, Runnable task) {
      this.loop = loop;
      this.due = due;
      this.task = task;
    }

    void set() {
      scheduled = loop.set(due - nanoTime(), this::ring);
    }

    void cancel() {
      isCancelled = true;
      Timer last = scheduled;
      if (last != null) {
        last.cancel();
      }
    }

    private void ring() {
      if (isCancelled) {
        return;
      }
      if (nanoTime() - due >= 0) {
        task.run();
      } else {
        setWhenRunning(this);
      }
    }
  }
}
