package feedshift.host.disk;

import feedshift.core.config.PrivateFiles;
import feedshift.host.os.Linux;
import feedshift.runtime.AsyncReads;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An open file on a real file system. */
final class ChannelFile implements DiskFile {
  /** The JDK keeps a direct buffer for each thread, as large as its largest read or write. */
  private static final int SLICE_BYTES = 256 << 10;

  private static final long CLOSE_RETRY_NANOS = 100_000;

  final Object key;

  private final Path path;
  private final FileChannel channel;
  private final Consumer<ChannelFile> onClose;
  private final List<MemorySegment> mappings = new ArrayList<>();

  /** Made only when needed, since closing a shared arena stops every thread for a moment. */
  private @Nullable Arena arena;

  private @Nullable PageCacheReads asyncReads;
  private @Nullable DirectIo direct;

  ChannelFile(Path path, Consumer<ChannelFile> onClose) {
    this.path = path;
    this.onClose = onClose;
    channel =
        Io.get(() ->
            FileChannel.open(
                path,
                Set.of(
                    StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                PrivateFiles.FILE));
    key = keyOf(path);
  }

  /** What tells a file from all others, whatever it is renamed to. A missing one equals none. */
  static Object keyOf(Path path) {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (IOException _) {
      return new Object();
    }
  }

  @Override
  public long size() {
    return Io.get(channel::size);
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    Io.run(() -> {
      int done = 0;
      while (done < length) {
        int count = channel.read(slice(into, offset + done, length - done), position + done);
        if (count < 0) {
          throw endsEarly();
        }
        done += count;
      }
    });
  }

  @Override
  public synchronized AsyncReads asyncReads() {
    if (asyncReads == null) {
      asyncReads = new PageCacheReads(path);
    }
    return asyncReads;
  }

  @Override
  public void write(long position, byte[] from, int offset, int length) {
    Io.run(() -> {
      int done = 0;
      while (done < length) {
        done += channel.write(slice(from, offset + done, length - done), position + done);
      }
    });
  }

  @Override
  public void writeUncached(long position, byte[] from, int offset, int length) {
    if (!direct().write(position, from, offset, length)) {
      write(position, from, offset, length);
    }
  }

  @Override
  public void readUncached(long position, byte[] into, int offset, int length) {
    if (!direct().read(position, into, offset, length)) {
      read(position, into, offset, length);
    }
  }

  private synchronized DirectIo direct() {
    if (direct == null) {
      direct = new DirectIo(path);
      if (!channel.isOpen()) {
        direct.close();
      }
    }
    return direct;
  }

  @Override
  public void evict() {
    Linux.dropCachedPages(path);
  }

  @Override
  public void discard(long position, long length) {
    Linux.punchHole(path, position, length);
  }

  @Override
  public void truncate(long size) {
    Io.run(() -> channel.truncate(size));
  }

  @Override
  public void sync() {
    Io.run(() -> channel.force(false));
  }

  @Override
  public void writeBack() {
    Linux.writeBack(path);
  }

  @Override
  @SuppressWarnings("MustBeClosedChecker") // close() closes the arena
  public synchronized MemorySegment map(long position, long length) {
    if (position + length > size()) {
      throw endsEarly();
    }
    Arena owner = arena == null ? Arena.ofShared() : arena;
    arena = owner;
    MemorySegment mapping =
        Io.get(() -> channel.map(FileChannel.MapMode.READ_ONLY, position, length, owner));
    Linux.adviseRandomReads(mapping);
    mappings.add(mapping);
    return mapping;
  }

  synchronized void unloadMappings() {
    mappings.forEach(MemorySegment::unload);
  }

  @Override
  public synchronized void close() {
    onClose.accept(this);
    mappings.clear();
    if (asyncReads != null) {
      asyncReads.close();
    }
    if (direct != null) {
      direct.close();
    }
    while (arena != null) {
      try {
        arena.close();
        arena = null;
      } catch (IllegalStateException _) {
        // Another thread is inside a call that pins the mapping, such as a checksum.
        LockSupport.parkNanos(CLOSE_RETRY_NANOS);
      }
    }
    Io.run(channel::close);
  }

  private DamagedData endsEarly() {
    return new DamagedData(path + " ends early");
  }

  private static ByteBuffer slice(byte[] bytes, int offset, int left) {
    return ByteBuffer.wrap(bytes, offset, Math.min(left, SLICE_BYTES));
  }
}
