package feedshift.runtime;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;

/**
 * Decides how long a failed read is repeated before it counts as damage. Storage that several nodes
 * share fails for all of them at once. So an error counts only once it has lasted while the disk
 * could read other data. Each error needs its own, which one thread uses at a time.
 */
public final class ReadPatience {
  private static final String PROBE = "read-probe";
  private static final long NANOS_ON_A_WORKING_DISK = Duration.ofSeconds(10).toNanos();
  private static final long MOST_NANOS = Duration.ofHours(1).toNanos();

  private final Host host;
  private final Disk top;
  private final long pauseNanos;
  private long lastTry;
  private long waited;
  private long waitedOnWorkingDisk;

  /**
   * @param top the folder for the probe. All who probe in one folder must pass the same object
   * @param pause what the caller leaves between tries
   */
  public ReadPatience(Host host, Disk top, Duration pause) {
    this.host = host;
    this.top = top;
    pauseNanos = pause.toNanos();
    lastTry = host.nanoTime();
  }

  /** Call after each failed try. It uses the disk. False means that the error is damage. */
  public boolean allowsAnotherTry() {
    if (waitedOnWorkingDisk >= NANOS_ON_A_WORKING_DISK || waited >= MOST_NANOS) {
      return false;
    }
    // A disk may take seconds over each read of a bad sector.
    long now = host.nanoTime();
    long step = Math.max(pauseNanos, now - lastTry);
    lastTry = now;
    waited += step;
    // The first good probe says nothing of the time before it.
    long counted = waitedOnWorkingDisk == 0 ? pauseNanos : step;
    waitedOnWorkingDisk = diskWorks() ? waitedOnWorkingDisk + counted : 0;
    return true;
  }

  /**
   * Has the device itself save a page and give it back. A direct call would prove nothing, since
   * one that fails is repeated through the page cache, which works without the device.
   */
  private boolean diskWorks() {
    byte[] page = new byte[DiskFile.PAGE_BYTES];
    Arrays.fill(page, (byte) 1); // Some storage keeps no page of zeros.
    synchronized (top) {
      try {
        try (DiskFile probe = top.open(PROBE)) {
          probe.write(0, page, 0, page.length);
          probe.sync();
          probe.evict();
          probe.read(0, page, 0, page.length);
        }
        top.delete(PROBE);
        return true;
      } catch (UncheckedIOException _) {
        return false;
      }
    }
  }
}
