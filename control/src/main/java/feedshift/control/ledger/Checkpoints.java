package feedshift.control.ledger;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.SmallFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves the ledger now and then, so that the log before it can be deleted. */
public final class Checkpoints {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
  private static final int RECORDS_PER_CHECKPOINT = 2048;

  private final Host host;
  private final Loop loop;
  private final SmallFile<Checkpoint> file;
  private volatile long savedIndex;
  private long startedIndex;
  private boolean writing;

  public Checkpoints(Host host, Loop loop, SmallFile<Checkpoint> file, long savedIndex) {
    this.host = host;
    this.loop = loop;
    this.file = file;
    this.savedIndex = savedIndex;
    startedIndex = savedIndex;
  }

  /** The last entry that a restart would not need. */
  public long savedIndex() {
    return savedIndex;
  }

  /** Starts a save in the background, if enough entries have come since the last. */
  public void saveIfDue(ControlState ledger, long index) {
    if (writing
        || index - startedIndex < Math.min(RECORDS_PER_CHECKPOINT, host.heapBytes() / 1024)) {
      return;
    }
    writing = true;
    startedIndex = index;
    Checkpoint checkpoint = ledger.checkpoint(index);
    loop.offload(
        host.background(),
        () -> {
          saveDurably(checkpoint);
          return checkpoint;
        },
        _ -> writing = false,
        failure -> {
          writing = false;
          LOG.warn("Could not write the control checkpoint; a restart will replay more", failure);
        });
  }

  /** A peer's snapshot may overtake a save in the background, which must not replace it. */
  public synchronized void saveDurably(Checkpoint checkpoint) {
    if (checkpoint.index() > savedIndex) {
      file.replaceDurably(checkpoint);
      savedIndex = checkpoint.index();
    }
  }
}
