package feedshift.views.sort;

import feedshift.engine.CacheLoans;
import feedshift.runtime.Disk;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A folder of files for what does not fit in memory. Safe on any thread. */
public final class Scratch {
  private final Disk folder;
  private final AtomicLong files;
  private final @Nullable CacheLoans loans;

  /** Takes an empty folder. */
  public Scratch(Disk folder) {
    this(folder, new AtomicLong(), null);
  }

  /**
   * The same for a node with a cache. Sorted runs stay in its unused memory, as far as that goes.
   */
  public Scratch(Disk folder, CacheLoans loans) {
    this(folder, new AtomicLong(), loans);
  }

  private Scratch(Disk folder, AtomicLong files, @Nullable CacheLoans loans) {
    this.loans = loans;
    this.folder = folder;
    this.files = files;
  }

  /** The same folder behind a wrapper, such as one that limits its space. */
  public Scratch through(UnaryOperator<Disk> wrapper) {
    return new Scratch(wrapper.apply(folder), files, loans);
  }

  public ScratchFile newFile() {
    return newFile(false);
  }

  /** A file that is to be {@linkplain ScratchFile#map mapped}. */
  public ScratchFile newMappedFile() {
    return newFile(true);
  }

  private ScratchFile newFile(boolean isMapped) {
    return new ScratchFile(folder, Long.toString(files.getAndIncrement()), isMapped, loans);
  }

  /** A file under a name of the caller's, which goes on after the blocks that were synced. */
  public ScratchFile open(String name, ScratchFile.Blocks synced) {
    ScratchFile file = new ScratchFile(folder, name, false, null);
    file.goOnAfter(synced);
    return file;
  }

  @Nullable CacheLoans loans() {
    return loans;
  }

  public long freeBytes() {
    return folder.freeBytes();
  }
}
