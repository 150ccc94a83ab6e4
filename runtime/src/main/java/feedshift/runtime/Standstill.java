package feedshift.runtime;

import java.time.Duration;

/**
 * Notices work that has stopped. A call on a file that hangs never fails, so only the time shows
 * it. Safe on any thread.
 */
public final class Standstill {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private final Host host;
  private boolean isWorking;
  private long progress;
  private long movedAt;

  public Standstill(Host host) {
    this.host = host;
  }

  /**
   * Says why the work seems to be stuck, or gives an empty string.
   *
   * @param progress any number that changes as the work goes on
   */
  public synchronized String explain(boolean isWorking, long progress) {
    if (!isWorking || !this.isWorking || progress != this.progress) {
      movedAt = host.nanoTime();
    }
    this.isWorking = isWorking;
    this.progress = progress;
    return host.nanoTime() - movedAt < LIMIT.toNanos()
        ? ""
        : "it has got no further for " + LIMIT.toMinutes() + " minutes, so a file may hang";
  }
}
