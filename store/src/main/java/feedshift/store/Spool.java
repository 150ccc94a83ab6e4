package feedshift.store;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.ShardAdvance;
import feedshift.views.changes.Slice;
import feedshift.views.sort.ScratchFile;
import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a step's changes, shard by shard, until the whole range is here. What exceeds its memory
 * goes to scratch files, so that a backfill can write each row once. Safe on any thread.
 */
final class Spool implements AutoCloseable {
  private static final int BLOCK_BYTES = 1 << 20;

  private final Workspace space;
  private final long mostBytes;
  private final long blockBytes;
  private final Shard[] shards;
  private final AtomicLong bytes = new AtomicLong();

  /** Takes how much a step may fetch before it stops short of its target. */
  Spool(int shardCount, Workspace space, long mostBytes) {
    this.space = space;
    this.mostBytes = mostBytes;
    blockBytes = Math.min(BLOCK_BYTES, space.memoryBytes() / 4 / shardCount);
    shards = new Shard[shardCount];
    Arrays.setAll(shards, _ -> new Shard());
  }

  /** Counts bytes that the step keeps elsewhere toward its limit. */
  void count(long otherBytes) {
    bytes.addAndGet(otherBytes);
  }

  /** Takes a slice for each shard. */
  void add(List<byte[]> slices) {
    for (int index = 0; index < shards.length; index++) {
      byte[] slice = slices.get(index);
      if (slice.length > 0) {
        shards[index].add(slice, space.isExceededBy(bytes.addAndGet(slice.length)));
      }
    }
  }

  boolean isFull() {
    return bytes.get() > mostBytes;
  }

  /** A shard's slices, which can be read once. Closing them frees their space here. */
  Shard of(int index) {
    return shards[index];
  }

  @Override
  public void close() {
    for (Shard shard : shards) {
      shard.close();
    }
  }

  final class Shard implements ShardAdvance.Slices, AutoCloseable {
    private final List<byte[]> slices = new ArrayList<>();
    private ByteWriter pending = new ByteWriter(0);
    private @Nullable ScratchFile file;
    private long added;

    synchronized void add(byte[] slice, boolean overflows) {
      added += slice.length;
      if (!overflows) {
        slices.add(slice);
      } else if (pending.putSized(slice).size() >= blockBytes) {
        if (file == null) {
          file = Objects.requireNonNull(space.scratch()).newFile();
        }
        file.append(pending.array(), pending.size());
        // Or every shard would keep room for the largest slice that it has ever had.
        pending = slice.length > blockBytes / 2 ? new ByteWriter(0) : pending.clear();
      }
    }

    @Override
    public synchronized long bytes() {
      return added;
    }

    @Override
    public synchronized void forEach(Consumer<Slice> out) {
      slices.forEach(slice -> out.accept(new Slice(slice)));
      if (file != null) {
        byte[] buffer = {};
        for (var blocks = file.new Reader(0, file.blocks()); blocks.blocksLeft() > 0; ) {
          buffer = buffer.length < blocks.nextLength() ? new byte[2 * blocks.nextLength()] : buffer;
          split(buffer, blocks.read(buffer), out);
        }
      }
      split(pending.array(), pending.size(), out);
    }

    private static void split(byte[] block, int length, Consumer<Slice> out) {
      for (ByteReader in = new ByteReader(block, 0, length); in.hasRemaining(); ) {
        int size = in.getSize();
        out.accept(new Slice(block, in.skip(size), size));
      }
    }

    @Override
    public synchronized void close() {
      slices.clear();
      pending = new ByteWriter(0);
      if (file != null) {
        file.close();
        file = null;
      }
    }
  }
}
