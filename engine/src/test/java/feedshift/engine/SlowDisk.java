package feedshift.engine;

import feedshift.runtime.AsyncReads;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A disk that counts how often a reader waits. One wait ends every read that has been started. */
final class SlowDisk implements Disk {
  private static final int PAGE_BYTES = 4096;

  private record Page(String file, long number) {}

  int waits;
  long bytesRead;
  private final Disk disk;
  private final Set<Page> started = new HashSet<>();
  private final Set<Page> cached = new HashSet<>();

  SlowDisk(Disk disk) {
    this.disk = disk;
  }

  /** Empties the page cache, and counts from zero. */
  void forget() {
    started.clear();
    cached.clear();
    waits = 0;
    bytesRead = 0;
  }

  @Override
  public DiskFile open(String name) {
    return new File(name, disk.open(name));
  }

  private final class File implements DiskFile, AsyncReads {
    private final String name;
    private final DiskFile file;

    File(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    /** Starts the reads of the range's missing pages. True if there are none. */
    private boolean start(long position, int length) {
      boolean isCached = true;
      for (long page = position / PAGE_BYTES; page * PAGE_BYTES < position + length; page++) {
        if (!cached.contains(new Page(name, page))) {
          started.add(new Page(name, page));
          isCached = false;
        }
      }
      return isCached;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      if (!start(position, length)) {
        waits++;
        cached.addAll(started);
        started.clear();
      }
      bytesRead += length;
      file.read(position, into, offset, length);
    }

    @Override
    public boolean tryRead(long position, byte[] into, int offset, int length) {
      boolean isCached = start(position, length);
      if (isCached) {
        read(position, into, offset, length);
      }
      return isCached;
    }

    @Override
    public void prefetch(long position, int length) {
      start(position, length);
    }

    @Override
    public AsyncReads asyncReads() {
      return this;
    }

    @Override
    public long size() {
      return file.size();
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      file.write(position, from, offset, length);
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync() {
      file.sync();
    }

    @Override
    public MemorySegment map(long position, long length) {
      return file.map(position, length);
    }

    @Override
    public void close() {
      file.close();
    }
  }

  @Override
  public Disk folder(String name) {
    return disk.folder(name);
  }

  @Override
  public List<String> list() {
    return disk.list();
  }

  @Override
  public void delete(String name) {
    disk.delete(name);
  }

  @Override
  public void rename(String from, String to) {
    disk.rename(from, to);
  }

  @Override
  public void sync() {
    disk.sync();
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }
}
