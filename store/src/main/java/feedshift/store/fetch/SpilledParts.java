package feedshift.store.fetch;

import feedshift.core.api.LogApi.Changes;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Loop;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.ScratchFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A relay's scratch file with the parts of chunks that trailing nodes have yet to take. With it,
 * nobody waits for a slow node, and the log does not send that node's chunks a second time. It is
 * only a cache, so a part that does not fit or cannot be read is simply missing. The relay's loop
 * owns it.
 */
final class SpilledParts implements AutoCloseable {
  private static final Codec<Changes> CODEC = Codec.of(Changes.class);

  /** It takes at most this part of the disk that was free when it began. */
  private static final int DISK_PART = 16;

  /** Their index then takes about 6 MB of the heap. */
  private static final int MOST_PARTS = 1 << 15;

  private record Key(ChunkStart start, int node) {}

  private static final class Part {
    final int[] shards;

    /** Null once it is in the file. */
    @Nullable Changes unwritten;

    int block;

    Part(int[] shards, Changes changes) {
      this.shards = shards;
      unwritten = changes;
    }
  }

  private final Loop loop;
  private final Scratch scratch;
  private final Executor threads;
  private final long mostHeapBytes;
  private final Map<Key, Part> parts = new HashMap<>();
  private long unwrittenBytes;

  // The threads use these under the lock.
  private @Nullable ScratchFile file;
  private long roomBytes;
  private boolean isClosed;

  SpilledParts(Loop loop, Scratch scratch, Executor threads, long mostHeapBytes) {
    this.loop = loop;
    this.scratch = scratch;
    this.threads = threads;
    this.mostHeapBytes = mostHeapBytes;
  }

  /** Keeps the changes to a node's shards, if there is room. */
  void put(ChunkStart start, int node, int[] shards, Changes changes) {
    if (unwrittenBytes > mostHeapBytes || parts.size() == MOST_PARTS) {
      return;
    }
    Key key = new Key(start, node);
    Part part = new Part(shards, changes);
    parts.put(key, part);
    unwrittenBytes += changes.bytes();
    onDisk(
        () -> write(CODEC.encode(changes)),
        block -> {
          unwrittenBytes -= changes.bytes();
          if (block == null) {
            parts.remove(key, part);
          } else {
            part.block = block;
            part.unwritten = null;
          }
        });
  }

  /** Hands a part over and forgets it. False if it has none. A failed read gives null. */
  boolean take(ChunkStart start, int node, int[] shards, Consumer<@Nullable Changes> onRead) {
    Part part = parts.remove(new Key(start, node));
    if (part == null || !Arrays.equals(part.shards, shards)) {
      return false;
    }
    if (part.unwritten != null) {
      onRead.accept(part.unwritten);
    } else {
      int block = part.block;
      onDisk(() -> read(block), onRead);
    }
    return true;
  }

  private <T> void onDisk(Supplier<@Nullable T> work, Consumer<@Nullable T> then) {
    loop.offload(
        threads,
        () -> {
          try {
            return Optional.ofNullable(work.get());
          } catch (UncheckedIOException | DamagedData _) {
            return Optional.<T>empty();
          }
        },
        result -> then.accept(result.orElse(null)),
        failure -> {
          throw failure;
        });
  }

  private synchronized @Nullable Integer write(byte[] block) {
    if (file == null && !isClosed) {
      roomBytes = scratch.freeBytes() / DISK_PART;
      file = scratch.newFile();
    }
    if (file == null || block.length > roomBytes) {
      return null;
    }
    roomBytes -= block.length;
    file.append(block, block.length);
    return file.blocks() - 1;
  }

  private synchronized @Nullable Changes read(int block) {
    if (file == null) {
      return null;
    }
    byte[] bytes = new byte[file.length(block)];
    file.read(block, bytes);
    return CODEC.decode(bytes);
  }

  @Override
  public void close() {
    parts.clear();
    onDisk(this::delete, _ -> {});
  }

  private synchronized boolean delete() {
    isClosed = true;
    ScratchFile open = file;
    file = null;
    if (open != null) {
      open.close();
    }
    return true;
  }
}
