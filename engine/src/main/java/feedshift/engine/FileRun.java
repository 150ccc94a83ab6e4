package feedshift.engine;

import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A run in a mapped row file. It starts with one reference, and the last release disposes of it.
 */
final class FileRun extends BlockRun {
  private final StoreFolder folder;
  private final String name;
  private final DiskFile file;
  private final MemorySegment mapped;
  private final AtomicInteger references = new AtomicInteger(1);

  FileRun(StoreFolder folder, String name, DiskFile file, List<List<Segment>> tables) {
    super(tables);
    this.folder = folder;
    this.name = name;
    this.file = file;
    mapped = file.map(0, file.size());
  }

  static FileRun open(StoreFolder folder, String name) {
    DiskFile file = folder.open(name);
    try {
      return new FileRun(folder, name, file, RowFile.readSegments(name, file));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  String name() {
    return name;
  }

  @Override
  public long bytes() {
    return mapped.byteSize();
  }

  /** Verifies the copy, not the mapping, which could change after the check. */
  void readBlock(long position, byte[] into, int length) {
    try {
      MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, position, into, 0, length);
      if (RowFile.isIntact(into, length)) {
        return;
      }
    } catch (InternalError fault) {
      // This is how the JVM reports a mapped page that the disk cannot supply.
      throw folder.report(
          new DamagedData(name + " is unreadable at byte " + position + ": " + fault));
    }
    throw folder.report(new DamagedData(name + " fails its checksum at byte " + position));
  }

  /** Adds a reference. The caller already holds one. */
  void retain() {
    references.incrementAndGet();
  }

  void release() {
    if (references.decrementAndGet() == 0) {
      folder.disposeLater(name, file);
    }
  }
}
