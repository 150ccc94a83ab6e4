package feedshift.views.sort;

import feedshift.runtime.Disk;
import java.util.concurrent.atomic.AtomicLong;

/** A folder of files that never outlive the node's process. Safe on any thread. */
public final class Scratch {
  private final Disk folder;
  private final AtomicLong files = new AtomicLong();

  /** Takes an empty folder. */
  public Scratch(Disk folder) {
    this.folder = folder;
  }

  public ScratchFile newFile() {
    return newFile(false);
  }

  /** A file that is to be {@linkplain ScratchFile#map mapped}. */
  public ScratchFile newMappedFile() {
    return newFile(true);
  }

  private ScratchFile newFile(boolean isMapped) {
    return new ScratchFile(folder, Long.toString(files.getAndIncrement()), isMapped);
  }

  public long freeBytes() {
    return folder.freeBytes();
  }
}
