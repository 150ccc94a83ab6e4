package feedshift.views.sort;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Numbered blocks in a file that is deleted when it is closed. Their checksums stay in memory. One
 * thread appends, and then any thread reads.
 */
public final class ScratchFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScratchFile.class);

  private final Disk folder;
  private final String name;
  private final DiskFile file;
  private final LongArrayList starts = LongArrayList.of(0);
  private final IntArrayList checksums = new IntArrayList();

  ScratchFile(Disk folder, String name) {
    this.folder = folder;
    this.name = name;
    file = folder.open(name);
  }

  public int blocks() {
    return checksums.size();
  }

  public void append(byte[] block, int length) {
    file.write(starts.topLong(), block, 0, length);
    starts.add(starts.topLong() + length);
    checksums.add(Bytes.checksum(block, 0, length));
  }

  public int length(int block) {
    return (int) (starts.getLong(block + 1) - starts.getLong(block));
  }

  /** Reads a block to the start of the array. */
  public void read(int block, byte[] into) {
    file.read(starts.getLong(block), into, 0, length(block));
    if (Bytes.checksum(into, 0, length(block)) != checksums.getInt(block)) {
      throw new DamagedData("scratch file " + name + " fails its checksum");
    }
  }

  /** All the blocks, until the file is closed. The reader must check what it reads. */
  public MemorySegment map() {
    if (file.size() < starts.topLong()) {
      throw new DamagedData("scratch file " + name + " is cut short");
    }
    return file.map(0, starts.topLong());
  }

  @Override
  public void close() {
    file.close();
    try {
      folder.delete(name);
    } catch (UncheckedIOException e) {
      LOG.warn("scratch file {} may stay until the next start: {}", name, e.getMessage());
    }
  }
}
