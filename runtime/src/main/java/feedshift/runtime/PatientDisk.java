package feedshift.runtime;

import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A folder whose failed reads are repeated, for as long as {@link ReadPatience} allows, since a
 * read error has its reader give the file up. Until then the disk seems to hang, and peers serve.
 */
public final class PatientDisk extends ForwardingDisk {
  private static final Logger LOG = LoggerFactory.getLogger(PatientDisk.class);
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Host host;
  private final Disk top;

  public PatientDisk(Host host, Disk folder) {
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
      for (ReadPatience patience = null; ; host.rest(PAUSE.toNanos())) {
        try {
          read.run();
          return;
        } catch (UncheckedIOException e) {
          if (patience == null && !isGivenUp) {
            LOG.warn("a read of {} has failed, and is repeated: {}", name, e.getMessage());
            patience = new ReadPatience(host, top, PAUSE);
          }
          if (patience == null || isGivenUp || !patience.allowsAnotherTry()) {
            isGivenUp = true;
            throw e;
          }
        }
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
