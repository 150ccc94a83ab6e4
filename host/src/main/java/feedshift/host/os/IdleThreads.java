package feedshift.host.os;

import feedshift.runtime.CpuTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Threads of Linux's idle class. The kernel takes their cores for free, and hands one to any thread
 * that wakes. So they get almost nothing on a machine that is always busy, and only root could
 * raise their priority again. Once one of them has starved, new tasks go to other threads.
 */
public final class IdleThreads implements Executor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IdleThreads.class);
  private static final Path OWN_TIMES = Path.of("/proc/thread-self/schedstat");
  private static final long LOOK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A thread is judged each time that it has waited so long for a core, in all. */
  private static final long JUDGED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** It seems starved if it has waited so many times as long as it has run. */
  private static final int STARVED_RATIO = 50;

  /** The kernel can also leave one thread behind another for seconds, beside free cores. */
  private static final double MOST_IDLE_SHARE = 0.05;

  /** Each return to these threads may cost the tasks that then starve. */
  private static final long AVOIDED_NANOS = TimeUnit.HOURS.toNanos(1);

  /** A thread's times as the kernel had counted them when it was last judged. */
  private static final class Account {
    long lookedAt = System.nanoTime();
    long ranNanos;
    long waitedNanos;

    /** Its cores' times at that moment, if it seemed starved then. */
    @Nullable CpuTimes whenSuspected;
  }

  @SuppressWarnings("ThreadLocalUsage") // It marks the threads of this pool alone.
  private final ThreadLocal<Account> accounts = new ThreadLocal<>();

  private final ThreadPoolExecutor pool;
  private final Executor otherwise;
  private volatile long avoidedUntil = System.nanoTime();

  public IdleThreads(Threads threads, int size, Runnable setUp, Executor otherwise) {
    this.otherwise = otherwise;
    pool =
        threads.lazyPool(
            "idle",
            size,
            () -> {
              BackgroundPriority.idleThisThread();
              setUp.run();
              accounts.set(new Account());
            });
  }

  @Override
  public void execute(Runnable task) {
    if (areAvoided()) {
      otherwise.execute(task);
    } else {
      pool.execute(() -> runUnlessStarved(task));
    }
  }

  private void runUnlessStarved(Runnable task) {
    if (isCallerStarved()) {
      otherwise.execute(task);
    } else {
      task.run();
    }
  }

  /** Whether the caller is one of these threads, and should give its task up. */
  public boolean isCallerStarved() {
    Account account = accounts.get();
    if (account == null) {
      return false;
    }
    if (System.nanoTime() - account.lookedAt >= LOOK_EVERY_NANOS) {
      judge(account);
    }
    return areAvoided();
  }

  private boolean areAvoided() {
    return System.nanoTime() - avoidedUntil < 0;
  }

  private void judge(Account account) {
    account.lookedAt = System.nanoTime();
    String[] times;
    try {
      times = Files.readString(OWN_TIMES).split(" ", -1);
    } catch (IOException _) {
      return; // The next look makes up for it.
    }
    long ran = Long.parseLong(times[0]) - account.ranNanos;
    long waited = Long.parseLong(times[1]) - account.waitedNanos;
    if (waited < JUDGED_WAIT_NANOS) {
      return;
    }
    account.ranNanos += ran;
    account.waitedNanos += waited;
    CpuTimes before = account.whenSuspected;
    CpuTimes now = waited > STARVED_RATIO * ran ? new ProcessorTimes().read() : null;
    account.whenSuspected = now;
    if (before != null && now != null && wereBusy(before, now) && !areAvoided()) {
      avoidedUntil = System.nanoTime() + AVOIDED_NANOS;
      LOG.warn("this machine has no idle core, so background work now takes a share of busy ones");
    }
  }

  private static boolean wereBusy(CpuTimes before, CpuTimes now) {
    return now.idle() - before.idle() <= MOST_IDLE_SHARE * (now.total() - before.total());
  }

  @Override
  public void close() {
    Threads.stop(pool);
  }
}
