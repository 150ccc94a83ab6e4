package feedshift.engine;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import java.io.UncheckedIOException;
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

  static List<FileRun> among(List<Run> runs) {
    return runs.stream().filter(FileRun.class::isInstance).map(FileRun.class::cast).toList();
  }

  String name() {
    return name;
  }

  @Override
  public long bytes() {
    return mapped.byteSize();
  }

  /**
   * Copies a block from the mapping, which takes no system call, and verifies it.
   *
   * <p>At a page that the disk cannot supply, compiled code copies nothing and carries on. The JVM
   * throws at its next safepoint, which taking a stack trace is sure to reach.
   */
  void copyBlock(long position, byte[] into, int length) {
    Bytes.setInt(into, length - Integer.BYTES, 0); // or the last block could pass for this one
    Throwable fault;
    try {
      MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, position, into, 0, length);
      if (RowFile.isIntact(into, 0, length)) {
        return;
      }
      fault = new DamagedData("a block fails its checksum");
    } catch (InternalError unreadable) {
      fault = unreadable;
    }
    throw damaged(position, String.valueOf(fault.getMessage()));
  }

  /** Reads past the mapping, so that a scan takes no page faults. */
  void read(long position, byte[] into, int offset, int length) {
    try {
      file.read(position, into, offset, length);
    } catch (DamagedData | UncheckedIOException fault) {
      throw damaged(position, fault.toString());
    }
  }

  DamagedData damaged(long position, String how) {
    return folder.report(new DamagedData(name + " at byte " + position + ": " + how));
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
