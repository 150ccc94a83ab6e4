package feedshift.engine;

import feedshift.runtime.AsyncReads;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * A disk behind a page cache that drops its least recently used pages. It counts how often a reader
 * waits, and one wait ends every read that has been started.
 */
final class SlowDisk implements Disk {
  private static final int PAGE_BYTES = 4096;

  private record Page(String file, long number) {}

  int waits;
  long bytesRead;
  long deviceReads;
  private final Disk disk;
  private final long mostPages;
  private final SequencedSet<Page> started = new LinkedHashSet<>();
  private final SequencedSet<Page> cached = new LinkedHashSet<>();

  SlowDisk(Disk disk, long pageCacheBytes) {
    this.disk = disk;
    mostPages = pageCacheBytes / PAGE_BYTES;
  }

  private void cache(Page page) {
    cached.addLast(page);
    if (cached.size() > mostPages) {
      cached.removeFirst();
    }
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
      boolean isNew = false;
      for (long number = position / PAGE_BYTES; number * PAGE_BYTES < position + length; number++) {
        Page page = new Page(name, number);
        if (cached.contains(page)) {
          cache(page);
        } else {
          isNew |= started.add(page);
          isCached = false;
        }
      }
      deviceReads += isNew ? 1 : 0;
      return isCached;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      if (!start(position, length)) {
        waits++;
        started.forEach(SlowDisk.this::cache);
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
      for (long number = position / PAGE_BYTES; number * PAGE_BYTES < position + length; number++) {
        cache(new Page(name, number));
      }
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
      cached.removeIf(page -> page.file().equals(name));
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
