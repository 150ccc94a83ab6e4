package feedshift.simhost;

import feedshift.runtime.AsyncReads;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** An open file. It keeps its content whatever becomes of the name. */
final class SimFile implements DiskFile {
  private final Volume volume;
  private final FileData data;
  private final List<FileData.Mapping> mappings = new ArrayList<>();
  private volatile boolean closed;

  SimFile(Volume volume, FileData data) {
    this.volume = volume;
    this.data = data;
  }

  @Override
  public long size() {
    return data().size();
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    data().read(position, into, offset, length);
  }

  @Override
  public AsyncReads asyncReads() {
    return new SimPageCache(this);
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, from.length);
    volume.beforeChange();
    int fitting = Math.clamp(size() + volume.room() - position, 0, length);
    data().write(Math.toIntExact(position), Arrays.copyOfRange(from, offset, offset + fitting));
    if (fitting < length) {
      throw Volume.failure("No space left on device");
    }
  }

  /** Loses the range's content, so that a late read shows. */
  @Override
  public void discard(long position, long length) {
    data().write(Math.toIntExact(position), new byte[Math.toIntExact(length)]);
  }

  @Override
  public void truncate(long size) {
    volume.beforeChange();
    data().truncate(Math.toIntExact(size));
  }

  @Override
  public void sync() {
    volume.beforeSync();
    data().sync();
  }

  @Override
  public synchronized MemorySegment map(long position, long length) {
    FileData.Mapping mapping = data().map(Math.toIntExact(position), Math.toIntExact(length));
    mappings.add(mapping);
    return MemorySegment.ofArray(mapping.bytes()).asReadOnly();
  }

  @Override
  public synchronized void close() {
    closed = true;
    mappings.forEach(data::unmap);
    mappings.clear();
  }

  private FileData data() {
    if (closed) {
      throw Volume.failure("the file is closed");
    }
    return data;
  }
}
