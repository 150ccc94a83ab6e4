package feedshift.store;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a step's changes, shard by shard, until the whole range is here. What exceeds its memory
 * goes to scratch files, so that a backfill can write each row once. Safe on any thread.
 */
final class Spool {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
  private static final int BLOCK_BYTES = 1 << 20;

  /** How much a step may fetch before it stops short of its target. */
  record Limits(
      long memoryBytes, long totalBytes, long shardBytes, long headers, SortingRoom room) {}

  private final Limits limits;
  private final @Nullable Disk scratch;
  private final Shard[] shards;
  private final AtomicLong totalBytes = new AtomicLong();
  private final AtomicLong largestShardBytes = new AtomicLong();
  private final List<IntArrayList> ordinals = new ArrayList<>();
  private volatile long headers;

  /** The name tells this step's files from others'. */
  Spool(int shardCount, Limits limits, @Nullable Disk scratch, String name) {
    this.limits = limits;
    this.scratch = scratch;
    shards = new Shard[shardCount];
    Arrays.setAll(shards, index -> new Shard(name + "-" + index));
  }

  void add(IntArrayList headerOrdinals, List<byte[]> slices) {
    synchronized (ordinals) {
      ordinals.add(headerOrdinals);
      headers += headerOrdinals.size();
    }
    for (int index = 0; index < shards.length; index++) {
      byte[] slice = slices.get(index);
      if (slice.length > 0) {
        shards[index].add(slice, totalBytes.addAndGet(slice.length) > limits.memoryBytes());
      }
    }
  }

  boolean isFull() {
    long total = totalBytes.get();
    long largest = largestShardBytes.get();
    return largest > limits.shardBytes()
        || total > limits.totalBytes()
        || headers > limits.headers()
        || limits
            .room()
            .isExceededBy(
                Math.min(total, limits.memoryBytes()),
                headers,
                (double) largest / Math.max(1, total));
  }

  /** Hands over the ordinals of the range's headers, once everything has been added. */
  List<IntArrayList> takeOrdinals() {
    synchronized (ordinals) {
      List<IntArrayList> taken = List.copyOf(ordinals);
      ordinals.clear();
      return taken;
    }
  }

  /** Hands over a shard's slices, and frees their space here. */
  List<byte[]> take(int index, Pacer pacer) {
    return shards[index].take(pacer);
  }

  void discard() {
    for (Shard shard : shards) {
      shard.discard();
    }
  }

  /**
   * A stretch of a scratch file. Its checksum stays in memory, since the file never outlives the
   * node.
   */
  private record Block(int length, int checksum) {}

  private final class Shard {
    private final String name;
    private final List<byte[]> slices = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private ByteWriter pending = new ByteWriter(0);
    private @Nullable DiskFile file;
    private long fileBytes;
    private long bytes;

    Shard(String name) {
      this.name = name;
    }

    synchronized void add(byte[] slice, boolean overflows) {
      bytes += slice.length;
      largestShardBytes.accumulateAndGet(bytes, Math::max);
      if (!overflows || scratch == null) {
        slices.add(slice);
        return;
      }
      if (pending.putSized(slice).size() >= Math.min(BLOCK_BYTES, limits.memoryBytes() / 8)) {
        if (file == null) {
          file = scratch.open(name);
        }
        file.write(fileBytes, pending.array(), 0, pending.size());
        fileBytes += pending.size();
        blocks.add(new Block(pending.size(), Bytes.checksum(pending.array(), 0, pending.size())));
        pending.clear();
      }
    }

    synchronized List<byte[]> take(Pacer pacer) {
      List<byte[]> taken = new ArrayList<>(slices);
      split(pending.array(), pending.size(), taken);
      byte[] buffer = new byte[blocks.stream().mapToInt(Block::length).max().orElse(0)];
      long position = 0;
      for (Block block : blocks) {
        Objects.requireNonNull(file).read(position, buffer, 0, block.length());
        if (Bytes.checksum(buffer, 0, block.length()) != block.checksum()) {
          throw new DamagedData("scratch file " + name + " fails its checksum");
        }
        split(buffer, block.length(), taken);
        position += block.length();
        pacer.step();
      }
      discard();
      return taken;
    }

    private static void split(byte[] block, int length, List<byte[]> into) {
      for (ByteReader in = new ByteReader(block, 0, length); in.hasRemaining(); ) {
        into.add(in.getSized());
      }
    }

    synchronized void discard() {
      slices.clear();
      blocks.clear();
      pending = new ByteWriter(0);
      if (file != null && scratch != null) {
        file.close();
        file = null;
        try {
          scratch.delete(name);
        } catch (UncheckedIOException e) {
          LOG.warn("scratch file {} may stay until the next start: {}", name, e.getMessage());
        }
      }
    }
  }
}
