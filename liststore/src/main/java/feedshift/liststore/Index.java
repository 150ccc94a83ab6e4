package feedshift.liststore;

import feedshift.engine.Lines;
import feedshift.engine.Table;
import feedshift.runtime.Bytes;
import feedshift.views.posts.PostBodies;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * One table's index from each key to its newest block, by extendible hashing. A bucket is a block
 * of slots with linear probing. It grows until it is as long as a block can be, and then splits.
 * One thread writes, and readers take no lock: a bucket that is replaced stays as it was for them.
 *
 * <p>A slot is the key's hash and its block's address, or 0. A bucket is named by a long with its
 * number of slots, the number of leading bits that its hashes share, and its address.
 */
final class Index {
  /** One past the highest hash. */
  static final long END = 1L << Integer.SIZE;

  /** A slot, in buckets that are three fifths full. */
  static final int BYTES_PER_KEY = 14;

  private static final int SLOTS_SHIFT = 40;
  private static final int DEPTH_SHIFT = 32;

  private static final int LINE_BYTES = 64;

  /** What outgrown buckets add to each key, times the slots of the longest bucket. */
  private static final int OUTGROWN_BYTES = 400;

  /** Most blocks of counters are no longer. */
  private static final int COUNTER_BYTES = 44;

  /** A bucket counts its keys where a row's block has the one below. */
  private static final int USED = Blocks.BELOW;

  final Table table;
  final boolean isFeed;

  /** How much of a block is touched ahead. */
  final int notedBytes;

  private final Blocks blocks;
  private final Pages pages;
  private final int mostSlots;

  /** The bucket for each value of a hash's leading bits. It takes a 250th of their memory. */
  private volatile long[] directory = {0};

  Index(Table table, Blocks blocks) {
    this.table = table;
    this.blocks = blocks;
    pages = blocks.pages;
    isFeed = table.merger() instanceof Table.RowMerger;
    notedBytes =
        table.readByRow() || table.equals(PostBodies.TABLE) ? 3 * LINE_BYTES : COUNTER_BYTES;
    mostSlots = (blocks.allocator.mostBlockBytes() - Blocks.ROW_HEAD_BYTES) / Long.BYTES;
  }

  /** From 0 up to {@link #END}. */
  long hash(long row, long column) {
    long mixed = Bytes.mix(row ^ pages.seed);
    return (table.readByRow() ? mixed : Bytes.mix(mixed + column)) >>> Integer.SIZE;
  }

  long bucket(long hash) {
    long[] buckets = directory;
    long bucket = buckets[place(hash, buckets)];
    VarHandle.acquireFence();
    return bucket;
  }

  private static int place(long hash, long[] buckets) {
    return (int) ((hash * buckets.length) >>> Integer.SIZE);
  }

  static int slots(long bucket) {
    return (int) (bucket >>> SLOTS_SHIFT);
  }

  private static int depth(long bucket) {
    return (int) (bucket >>> DEPTH_SHIFT) & 0xff;
  }

  /** How many hashes belong to the bucket. Buckets only split, so a scan can step by this. */
  static long span(long bucket) {
    return END >>> depth(bucket);
  }

  static int home(long hash, long bucket) {
    return (int) ((((hash << depth(bucket)) & (END - 1)) * slots(bucket)) >>> Integer.SIZE);
  }

  /** Its low half is the block. */
  long slot(long bucket, int at) {
    long slot = pages.getLong((int) bucket, Blocks.ROW_HEAD_BYTES + Long.BYTES * at);
    VarHandle.acquireFence();
    return slot;
  }

  private void setSlot(long bucket, int at, long slot) {
    VarHandle.releaseFence();
    pages.setLong((int) bucket, Blocks.ROW_HEAD_BYTES + Long.BYTES * at, slot);
  }

  /** The key's slot, or the complement of the free one that it would take. */
  int find(long bucket, long hash, long row, long column) {
    if (bucket == 0) {
      return -1;
    }
    for (int at = home(hash, bucket); ; at = at + 1 == slots(bucket) ? 0 : at + 1) {
      long slot = slot(bucket, at);
      if (slot == 0) {
        return ~at;
      } else if (slot >>> Integer.SIZE == hash
          && blocks.row((int) slot) == row
          && blocks.column(table, (int) slot) == column) {
        return at;
      }
    }
  }

  /** The key's newest block, or 0. The column of a table that is read by row is 0. */
  int newest(long hash, long row, long column) {
    long bucket = bucket(hash);
    int at = find(bucket, hash, row, column);
    return at < 0 ? 0 : (int) slot(bucket, at);
  }

  /** Notes where a look-up begins. */
  void noteSlot(long hash, Lines lines) {
    long bucket = bucket(hash);
    if (bucket != 0) {
      lines.add(pages.line((int) bucket, Blocks.ROW_HEAD_BYTES + Long.BYTES * home(hash, bucket)));
    }
  }

  /** Notes the start of the first block nearby that has the hash. It meets no damage. */
  void noteBlock(long hash, Lines lines) {
    long bucket = bucket(hash);
    if (pages.isOnDisk((int) bucket)) {
      return;
    }
    long slot;
    for (int at = home(hash, bucket); at < slots(bucket) && (slot = slot(bucket, at)) != 0; at++) {
      if (slot >>> Integer.SIZE == hash) {
        for (int line = 0; line < notedBytes + LINE_BYTES - 1; line += LINE_BYTES) {
          lines.add(pages.line((int) slot, Math.min(line, notedBytes - 1)));
        }
        return;
      }
    }
  }

  /** Makes a block its key's newest, which shows it to readers. Only a new key needs memory. */
  void put(long hash, int block) {
    long row = blocks.row(block);
    long column = blocks.column(table, block);
    long bucket = bucket(hash);
    int at = find(bucket, hash, row, column);
    if (at < 0) {
      while (4 * used(bucket) >= 3 * slots(bucket)) {
        grow(hash, bucket);
        bucket = bucket(hash);
      }
      at = ~find(bucket, hash, row, column);
      pages.setInt((int) bucket, USED, used(bucket) + 1);
    }
    show(bucket, at, hash, block);
  }

  /** The same for a key whose slot is known. */
  void show(long bucket, int at, long hash, int block) {
    setSlot(bucket, at, hash << Integer.SIZE | Integer.toUnsignedLong(block));
  }

  /** Whether it is one bucket, which the processor's cache soon holds. */
  boolean isSmall() {
    return directory.length == 1;
  }

  boolean isEmpty() {
    return bucket(0) == 0;
  }

  /**
   * The most that {@link #sizeFor} and then so many keys take. Small buckets fill unevenly, so more
   * of them are outgrown.
   */
  long bytesOnceSizedFor(long keys) {
    return keys * (BYTES_PER_KEY + 1) + keys * OUTGROWN_BYTES / mostSlots;
  }

  /**
   * Gives an empty index the buckets for so many keys. Growing to them would leave twice their size
   * in garbage.
   */
  void sizeFor(long keys) {
    long slots = keys * 5 / 3;
    if (slots <= mostSlots) {
      return;
    }
    int depth = Long.SIZE - Long.numberOfLeadingZeros((slots - 1) / mostSlots);
    long[] buckets = new long[1 << depth];
    Arrays.setAll(
        buckets,
        i -> newBucket(i * (END >>> depth), depth, (int) Math.ceilDiv(slots, buckets.length)));
    directory = buckets;
  }

  private long newBucket(long first, int depth, int slots) {
    int block =
        blocks.take(Blocks.BUCKET, table, first, 0, Blocks.ROW_HEAD_BYTES + Long.BYTES * slots);
    pages.clear(block, Blocks.ROW_HEAD_BYTES, Long.BYTES * slots);
    pages.setInt(block, USED, 0);
    return (long) slots << SLOTS_SHIFT
        | (long) depth << DEPTH_SHIFT
        | Integer.toUnsignedLong(block);
  }

  private int used(long bucket) {
    return bucket == 0 ? 0 : pages.getInt((int) bucket, USED);
  }

  private void grow(long hash, long bucket) {
    long first = hash & -span(bucket);
    if (slots(bucket) < mostSlots) {
      publish(first, refill(bucket, first, depth(bucket)));
    } else {
      long middle = first + span(bucket) / 2;
      long low = refill(bucket, first, depth(bucket) + 1);
      long high = refill(bucket, middle, depth(bucket) + 1);
      publish(first, low);
      publish(middle, high);
    }
    if (bucket != 0) {
      blocks.retire((int) bucket);
    }
  }

  /** A new bucket, about half full, with the keys of an old one that belong to it. */
  private long refill(long old, long first, int depth) {
    long[] kept = new long[slots(old)];
    int count = 0;
    for (int at = 0; at < kept.length; at++) {
      long slot = slot(old, at);
      kept[count] = slot;
      count += slot != 0 && (slot >>> Integer.SIZE & -(END >>> depth)) == first ? 1 : 0;
    }
    int slots = Math.min(2 * count + 4, mostSlots);
    long bucket = newBucket(first, depth, slots);
    pages.setInt((int) bucket, USED, count);

    for (int i = 0; i < count; i++) {
      int at = home(kept[i] >>> Integer.SIZE, bucket);
      while (slot(bucket, at) != 0) {
        at = at + 1 == slots ? 0 : at + 1;
      }
      setSlot(bucket, at, kept[i]);
    }
    return bucket;
  }

  private void publish(long first, long bucket) {
    long[] buckets = directory;
    if (buckets.length < 1L << depth(bucket)) {
      long[] half = buckets;
      buckets = new long[2 * half.length];
      Arrays.setAll(buckets, i -> half[i / 2]);
    }
    VarHandle.releaseFence();
    int from = place(first, buckets);
    for (int i = 0; i < buckets.length >>> depth(bucket); i++) {
      buckets[from + i] = bucket;
    }
    directory = buckets;
  }

  /** Moves one of its buckets to a new block, unless it is retired. */
  void move(int block) {
    long first = blocks.row(block);
    long bucket = bucket(first);
    if ((int) bucket == block) {
      publish(first, (bucket & -END) | Integer.toUnsignedLong(blocks.copy(block)));
      blocks.retire(block);
    }
  }
}
