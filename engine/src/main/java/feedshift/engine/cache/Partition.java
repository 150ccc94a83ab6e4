package feedshift.engine.cache;

import feedshift.runtime.ByteReader;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * One part of the cache: a ring, and a hash index of its keyed entries. A key is an owner, a row
 * and a column. An entry names the version from which it holds. A newer value overwrites it in
 * place, and the older one moves to a small second ring, since reads want it for only a moment.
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
  private static final int HISTORY_SHARE = 32;
  private static final int LEAST_HISTORY_BYTES = 256;

  /** A slot is a tag from the key's hash, above the entry's position in units of eight bytes. */
  private static final int POSITION_BITS = 52;

  private static final int OWNER = 0;
  private static final int ROW = 8;
  private static final int COLUMN = 16;
  private static final int KEY_BYTES = 24;

  /** After the key comes a record, which is all that the history keeps: these, then the value. */
  private static final int STAMP = 0;

  private static final int PREVIOUS = 8;
  private static final int RECORD_BYTES = 16;

  /** A stamp is a version above a length. A reader checks that it has not changed meanwhile. */
  private static final int LENGTH_BITS = 20;

  private static final int LONGEST_VALUE = (1 << LENGTH_BITS) - 2;
  private static final long CHANGING = -1;

  private final ByteBuffer index;
  private final int buckets;
  private final Ring ring;
  private final Ring history;
  private final ByteBuffer bytes;

  /** Takes zeroed memory. */
  Partition(ByteBuffer memory) {
    buckets = Math.max(1, memory.capacity() / INDEX_SHARE / BUCKET_BYTES);
    int indexBytes = buckets * BUCKET_BYTES;
    int historyBytes =
        Math.max(LEAST_HISTORY_BYTES, memory.capacity() / HISTORY_SHARE) & -BUCKET_BYTES;
    int rest = (memory.capacity() - indexBytes - historyBytes) & -BUCKET_BYTES;
    index = part(memory, 0, indexBytes);
    history = new Ring(part(memory, indexBytes, historyBytes));
    bytes = part(memory, indexBytes + historyBytes, rest);
    ring = new Ring(bytes);
  }

  private static ByteBuffer part(ByteBuffer memory, int start, int length) {
    return memory.slice(start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The entries' ring. Its lock guards all of the partition. */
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

  /** The position of the key's entry, or {@link Ring#NOWHERE}. */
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
   * Copies the value that held at a version, from a key's entry or its history. Returns its length,
   * ABSENT or MISS.
   */
  public int read(long entry, long version, Values into) {
    Ring source = ring;
    int skipped = KEY_BYTES;
    for (long position = entry; position != Ring.NOWHERE; ) {
      ByteBuffer memory = source.bytes();
      int at = source.offsetOf(position) + skipped;
      long stamp = memory.getLong(at + STAMP);
      VarHandle.loadLoadFence();
      long previous = memory.getLong(at + PREVIOUS);
      if (stamp == CHANGING || !isUnchanged(source, position, at, stamp)) {
        return MISS;
      }
      if (stamp >>> LENGTH_BITS <= version) {
        return copy(source, position, at, stamp, into);
      }
      position = previous;
      source = history;
      skipped = 0;
    }
    return MISS;
  }

  private static int copy(Ring source, long position, int at, long stamp, Values into) {
    int length = lengthIn(stamp);
    if (length <= 0) {
      return length;
    }
    int start = into.extend(length);
    source.bytes().get(at + RECORD_BYTES, into.array(), start, length);
    if (isUnchanged(source, position, at, stamp)) {
      return length;
    }
    into.truncate(start);
    return MISS;
  }

  private static boolean isUnchanged(Ring source, long position, int at, long stamp) {
    VarHandle.loadLoadFence();
    return source.bytes().getLong(at + STAMP) == stamp && source.stillHolds(position);
  }

  private static int lengthIn(long stamp) {
    return (int) (stamp & ((1 << LENGTH_BITS) - 1)) - 1;
  }

  /** The room for a record, in whole words. */
  private static int recordBytes(int length) {
    return RECORD_BYTES + ((length + Long.BYTES - 1) & -Long.BYTES);
  }

  private long stampOf(long entry) {
    return bytes.getLong(ring.offsetOf(entry) + KEY_BYTES + STAMP);
  }

  /** The version from which an entry holds. The caller has had the lock since it found it. */
  public long versionOf(long entry) {
    return stampOf(entry) >>> LENGTH_BITS;
  }

  /**
   * Under the lock, writes an entry that readers do not find until it is published. Returns its
   * position, or {@link Ring#NOWHERE} if it is too large. A null value is one that does not exist.
   */
  public long write(long owner, long row, long column, long version, @Nullable ByteReader value) {
    return write(owner, row, column, version, Ring.NOWHERE, value);
  }

  private long write(
      long owner, long row, long column, long version, long previous, @Nullable ByteReader value) {
    int length = value == null ? ABSENT : value.remaining();
    long entry =
        length > LONGEST_VALUE
            ? Ring.NOWHERE
            : ring.reserve(KEY_BYTES + recordBytes(length), Long.BYTES);
    if (entry != Ring.NOWHERE) {
      int at = ring.offsetOf(entry);
      bytes.putLong(at + OWNER, owner).putLong(at + ROW, row).putLong(at + COLUMN, column);
      writeRecord(at + KEY_BYTES, version, previous, value);
    }
    return entry;
  }

  private void writeRecord(int at, long version, long previous, @Nullable ByteReader value) {
    bytes.putLong(at + STAMP, CHANGING);
    VarHandle.storeStoreFence();
    bytes.putLong(at + PREVIOUS, previous);
    if (value != null) {
      bytes.put(at + RECORD_BYTES, value.array(), value.position(), value.remaining());
    }
    VarHandle.storeStoreFence();
    bytes.putLong(at + STAMP, version << LENGTH_BITS | (value == null ? 0 : value.remaining() + 1));
  }

  /**
   * Under the lock, gives an entry its value from a later version on. Returns its position, which
   * must be published if it has changed, as it does when the value needs other room.
   */
  public long update(long entry, long version, ByteReader value) {
    int at = ring.offsetOf(entry);
    int room = recordBytes(lengthIn(stampOf(entry)));
    long previous = history.reserve(room, Long.BYTES);
    if (previous != Ring.NOWHERE) {
      history.bytes().put(history.offsetOf(previous), bytes, at + KEY_BYTES, room);
    }
    if (recordBytes(value.remaining()) == room && value.remaining() <= LONGEST_VALUE) {
      writeRecord(at + KEY_BYTES, version, previous, value);
      return entry;
    }
    long owner = bytes.getLong(at + OWNER);
    return write(
        owner, bytes.getLong(at + ROW), bytes.getLong(at + COLUMN), version, previous, value);
  }

  /** Writes the key's entry again if it is about to be evicted, unless that would have to wait. */
  public void keep(long hash, long owner, long row, long column, long entry) {
    if (!ring.isAging(entry) || !ring.tryLock()) {
      return;
    }
    try {
      if (find(hash, owner, row, column) == entry) {
        int length = KEY_BYTES + recordBytes(lengthIn(stampOf(entry)));
        long renewed = ring.reserve(length, Long.BYTES);
        bytes.put(ring.offsetOf(renewed), bytes, ring.offsetOf(entry), length);
        publish(hash, entry, renewed);
      }
    } finally {
      ring.unlock();
    }
  }

  /**
   * Under the lock, makes an entry the key's own in place of what {@link #find} gave. A new key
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
