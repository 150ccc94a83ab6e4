package feedshift.store;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Host;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder whose failed reads are repeated. A read error has a copy erased, and storage that
 * several nodes share fails for all of them at once. So an error counts only once it has lasted
 * while the disk could read other data. Until then the disk seems to hang, and other copies serve.
 */
final class PatientDisk extends ForwardingDisk {
  private static final Logger LOG = LoggerFactory.getLogger(PatientDisk.class);
  private static final String PROBE = "read-probe";
  private static final long PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  /** Ten seconds' worth. */
  private static final int TRIES_ON_A_WORKING_DISK = 40;

  /** An hour's worth. */
  private static final int MOST_TRIES = 14_400;

  /** With less, a failed probe says nothing about the disk's reads. */
  private static final long ROOM_FOR_PROBE = 1 << 20;

  private final Host host;
  private final Disk top;

  PatientDisk(Host host, Disk folder) {
    this(host, folder, folder);
  }

  private PatientDisk(Host host, Disk top, Disk inner) {
    super(inner);
    this.host = host;
    this.top = top;
  }

  @Override
  public Disk folder(String name) {
    return new PatientDisk(host, top, inner.folder(name));
  }

  @Override
  public DiskFile open(String name) {
    return new PatientFile(name, inner.open(name));
  }

  /**
   * Reads a new file back in both ways. It is written past the page cache, so the disk is asked.
   */
  private boolean diskWorks() {
    synchronized (top) {
      try {
        if (top.freeBytes() >= ROOM_FOR_PROBE) {
          byte[] page = new byte[DiskFile.PAGE_BYTES];
          try (DiskFile probe = top.open(PROBE)) {
            probe.writeUncached(0, page, 0, page.length);
            probe.readUncached(0, page, 0, page.length);
            probe.read(0, page, 0, page.length);
          }
          top.delete(PROBE);
        }
        return true;
      } catch (UncheckedIOException _) {
        return false;
      }
    }
  }

  private final class PatientFile extends ForwardingDisk.File {
    private final String name;

    /** It is closed, or known to be damaged. */
    private volatile boolean isGivenUp;

    PatientFile(String name, DiskFile inner) {
      super(inner);
      this.name = name;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      insistOn(() -> inner.read(position, into, offset, length));
    }

    @Override
    public void readUncached(long position, byte[] into, int offset, int length) {
      insistOn(() -> inner.readUncached(position, into, offset, length));
    }

    private void insistOn(Runnable read) {
      for (int tries = 1, onWorkingDisk = 0; ; tries++) {
        try {
          read.run();
          return;
        } catch (UncheckedIOException e) {
          if (isGivenUp || onWorkingDisk == TRIES_ON_A_WORKING_DISK || tries == MOST_TRIES) {
            isGivenUp = true;
            throw e;
          } else if (tries == 1) {
            LOG.warn("a read of {} has failed, and is repeated: {}", name, e.getMessage());
          }
        }
        onWorkingDisk = diskWorks() ? onWorkingDisk + 1 : 0;
        host.rest(PAUSE_NANOS);
      }
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      inner.write(position, from, offset, length);
    }

    @Override
    public void writeUncached(long position, byte[] from, int offset, int length) {
      inner.writeUncached(position, from, offset, length);
    }

    @Override
    public void close() {
      isGivenUp = true;
      inner.close();
    }
  }
}
