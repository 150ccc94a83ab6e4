package feedshift.core.fence;

import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.PatientDisk;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's {@link Roster} on its disk. Writers hold its lock, and questions never wait for it. */
final class RosterFile {
  private static final Logger LOG = LoggerFactory.getLogger(RosterFile.class);
  private static final int VERSION = 1;

  /**
   * Up to release 0.8.0, a roster ended before the moves of log seats, up to 0.9.2 after them, and
   * in 0.9.3 before the version.
   */
  private static final Codec<Roster> CODEC = Codec.of(Roster.class).paddedWithZeros(3);

  private final SmallFile<Roster> file;
  private volatile @Nullable Roster saved;

  /** A write that fails may still have taken effect, so the next one is never skipped. */
  private volatile boolean isInDoubt;

  private boolean hasComplained;

  RosterFile(Host host) {
    file = new SmallFile<>(new PatientDisk(host, host.disk()), "roster", VERSION, CODEC);
  }

  /** Null if there is none that can be read. */
  synchronized @Nullable Roster read() {
    try {
      saved = file.read();
    } catch (DamagedData | UncheckedIOException e) {
      LOG.warn("Learning again from the other nodes what was replaced: {}", e.getMessage());
    }
    return saved;
  }

  boolean holds(Roster roster) {
    return !isInDoubt && roster.equals(saved);
  }

  /** Whether it still has a node on another machine, which a restart could then let in. */
  boolean seatsElsewhere(int node, long machine) {
    Roster last = saved;
    return last != null && node < last.seats().size() && !last.seats(node, machine);
  }

  synchronized void saveDurably(Roster next) {
    if (!holds(next)) {
      isInDoubt = true;
      file.replaceDurably(next);
      saved = next;
      isInDoubt = false;
      hasComplained = false;
    }
  }

  /** Until a later try works, the node gives no seat away and vouches for no new machine. */
  synchronized void trySave(Supplier<Roster> newest) {
    try {
      saveDurably(newest.get());
    } catch (UncheckedIOException e) {
      if (!hasComplained) {
        LOG.warn("The roster is not saved for now: {}", e.getMessage());
      }
      hasComplained = true;
    }
  }
}
