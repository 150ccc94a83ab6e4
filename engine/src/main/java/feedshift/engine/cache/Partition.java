package feedshift.engine.cache;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One part of the cache: a ring, and a hash index of its keyed entries. A key is an owner, a row
 * and a column. An entry names the version from which it holds, and the entry that held before.
 *
 * <p>The index has buckets of one cache line, and a full bucket forgets its oldest entry.
 */
public final class Partition {
  /** The length of a value that is known not to exist. */
  public static final int ABSENT = -1;

  /** The cache cannot answer. */
  public static final int MISS = -2;

  private static final int BUCKET_BYTES = 64;
  private static final int INDEX_SHARE = 10;

  /** A slot is a tag from the key's hash, above the entry's position in units of eight bytes. */
  private static final int POSITION_BITS = 52;

  private static final int OWNER = 0;
  private static final int ROW = 8;
  private static final int COLUMN = 16;
  private static final int VERSION = 24;
  private static final int DISTANCE_TO_PREVIOUS = 32;
  private static final int LENGTH = 36;
  private static final int HEADER_BYTES = 40;

  private final ByteBuffer index;
  private final int buckets;
  private final Ring ring;
  private final ByteBuffer bytes;

  /** Takes zeroed memory. */
  Partition(ByteBuffer memory) {
    buckets = Math.max(1, memory.capacity() / INDEX_SHARE / BUCKET_BYTES);
    int indexBytes = buckets * BUCKET_BYTES;
    index = memory.slice(0, indexBytes).order(ByteOrder.LITTLE_ENDIAN);
    bytes =
        memory
            .slice(indexBytes, (memory.capacity() - indexBytes) & -BUCKET_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    ring = new Ring(bytes);
  }

  public Ring ring() {
    return ring;
  }

  /** Touches the key's bucket, so that the cache misses of a batch of keys overlap. */
  public long touchBucket(long hash) {
    return index.getLong(bucketOf(hash));
  }

  /** Touches the start of the entry that is likely to be the key's. */
  public long touchEntry(long hash) {
    for (int slot = bucketOf(hash), end = slot + BUCKET_BYTES; slot < end; slot += Long.BYTES) {
      long content = index.getLong(slot);
      if (content >>> POSITION_BITS == tagOf(hash)) {
        int at = ring.offsetOf(positionIn(content));
        return bytes.get(at) ^ bytes.get(Math.min(at + BUCKET_BYTES, bytes.capacity() - 1));
      }
    }
    return 0;
  }

  /** The position of the key's newest entry, or {@link Ring#NOWHERE}. */
  public long find(long hash, long owner, long row, long column) {
    for (int slot = bucketOf(hash), end = slot + BUCKET_BYTES; slot < end; slot += Long.BYTES) {
      long content = index.getLong(slot);
      if (content >>> POSITION_BITS == tagOf(hash)) {
        VarHandle.acquireFence();
        long position = positionIn(content);
        int at = ring.offsetOf(position);
        if (bytes.getLong(at + OWNER) == owner
            && bytes.getLong(at + ROW) == row
            && bytes.getLong(at + COLUMN) == column
            && ring.stillHolds(position)) {
          return position;
        }
      }
    }
    return Ring.NOWHERE;
  }

  /**
   * Copies the value that held at a version, starting from a key's newest entry. Returns its
   * length, ABSENT or MISS.
   */
  public int read(long newest, long version, Values into) {
    for (long position = newest; position != Ring.NOWHERE; ) {
      int at = ring.offsetOf(position);
      long since = bytes.getLong(at + VERSION);
      int distance = bytes.getInt(at + DISTANCE_TO_PREVIOUS);
      int length = bytes.getInt(at + LENGTH);
      if (!ring.stillHolds(position)) {
        return MISS;
      }
      if (since <= version) {
        return length <= 0 ? length : copy(position, at, length, into);
      }
      position = distance == 0 ? Ring.NOWHERE : position - distance;
    }
    return MISS;
  }

  private int copy(long position, int at, int length, Values into) {
    int start = into.extend(length);
    bytes.get(at + HEADER_BYTES, into.array(), start, length);
    if (ring.stillHolds(position)) {
      return length;
    }
    into.truncate(start);
    return MISS;
  }

  /** The version from which an entry holds. The caller has had the lock since it found it. */
  public long versionOf(long position) {
    return bytes.getLong(ring.offsetOf(position) + VERSION);
  }

  /**
   * Under the lock, writes an entry that readers do not find until it is published. Returns its
   * position, or {@link Ring#NOWHERE} if it is too large.
   */
  public long write(
      long owner,
      long row,
      long column,
      long version,
      long previous,
      byte[] value,
      int offset,
      int length) {
    long position = ring.reserve(HEADER_BYTES + Math.max(0, length), Long.BYTES);
    if (position != Ring.NOWHERE) {
      int at = ring.offsetOf(position);
      bytes.putLong(at + OWNER, owner).putLong(at + ROW, row).putLong(at + COLUMN, column);
      bytes.putLong(at + VERSION, version).putInt(at + LENGTH, length);
      linkTo(previous, position);
      bytes.put(at + HEADER_BYTES, value, offset, Math.max(0, length));
    }
    return position;
  }

  /** Writes the key's entry again if it is about to be evicted, unless that would have to wait. */
  public void keep(long hash, long owner, long row, long column, long position) {
    if (!ring.isAging(position) || !ring.tryLock()) {
      return;
    }
    try {
      if (find(hash, owner, row, column) != position) {
        return;
      }
      int from = ring.offsetOf(position);
      int distance = bytes.getInt(from + DISTANCE_TO_PREVIOUS);
      int length = HEADER_BYTES + Math.max(0, bytes.getInt(from + LENGTH));
      long renewed = ring.reserve(length, Long.BYTES);
      bytes.put(ring.offsetOf(renewed), bytes, from, length);
      linkTo(distance == 0 ? Ring.NOWHERE : position - distance, renewed);
      publish(hash, position, renewed);
    } finally {
      ring.unlock();
    }
  }

  private void linkTo(long previous, long position) {
    bytes.putInt(
        ring.offsetOf(position) + DISTANCE_TO_PREVIOUS,
        ring.holds(previous) ? (int) (position - previous) : 0);
  }

  /**
   * Under the lock, makes an entry the key's newest in place of what {@link #find} gave. A new key
   * takes the oldest slot in its bucket, and a position of NOWHERE leaves the key uncached.
   */
  public void publish(long hash, long previous, long position) {
    int chosen = bucketOf(hash);
    long oldest = Long.MAX_VALUE;
    for (int slot = chosen, end = slot + BUCKET_BYTES; slot < end; slot += Long.BYTES) {
      long held = positionIn(index.getLong(slot));
      long age = held == previous ? -1 : held;
      if (age < oldest) {
        oldest = age;
        chosen = slot;
      }
    }
    VarHandle.releaseFence();
    index.putLong(chosen, tagOf(hash) << POSITION_BITS | position >>> 3);
  }

  private int bucketOf(long hash) {
    return (int) (((hash >>> 32) * buckets) >>> 32) * BUCKET_BYTES;
  }

  /** The hash's lowest bits have chosen the partition. */
  private static long tagOf(long hash) {
    return (hash >>> 16) & ((1L << (Long.SIZE - POSITION_BITS)) - 1);
  }

  private static long positionIn(long slot) {
    return (slot & ((1L << POSITION_BITS) - 1)) << 3;
  }
}
