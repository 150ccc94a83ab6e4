package feedshift.gateway.hot;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import feedshift.runtime.Bytes;
import feedshift.runtime.Reservation;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Items outside the heap, in a ring with an index. One thread writes. Readers take no lock, and
 * miss an item that changes under them.
 *
 * <p>Each item has a rank, which is a time in seconds. Once the ring is nearly full, its tail is
 * swept: the lowest eighth of the ranks is dropped, and the others move to the head. So the newest
 * stay, in whatever order they came. Restaurants all stay while they are few, since a page that
 * gathers an old post would otherwise need one more round trip for its restaurant.
 */
final class ItemTable {
  // A record's fields, by their offsets.
  private static final int KEY = 0;
  private static final int POST = 8;
  private static final int SINCE = 16;
  private static final int COUNTS = 24;
  private static final int RANK = 36;
  private static final int STATE_LENGTH = 40;
  private static final int STATE = 44;

  /** Stands in the place of {@link #SINCE} while the counters change. */
  private static final long CHANGING = Long.MAX_VALUE;

  private static final int MOST_STATE_BYTES = 8 * 1024;

  /** The sweep begins when less than this part of the ring or the index is free. */
  private static final int SLACK_PARTS = 32;

  /** For each byte that enters, so many are swept at most, which keeps every write short. */
  private static final int SWEPT_PER_BYTE = 16;

  private static final int DROPPED_PARTS = 8;
  private static final int SPARED_RESTAURANT_PARTS = 6;
  private static final int SAMPLE_SIZE = 256;
  private static final int SAMPLES_PER_TURN = 256;
  private static final long GROWTH_BYTES = 2 << 20;

  private final ItemIndex index;
  private final Reservation memory;
  private final MemorySegment ring;
  private final long ringBytes;
  private final int mostStateBytes;
  private final long mostItems;

  // Positions count all the bytes that were ever written, so they only rise.
  private long head;
  private volatile long tail;
  private long nextSample;

  private long backedBytes;
  private long items;

  /** The sweep drops this rank and lower ones. */
  private long droppedRank;

  private boolean sparesRestaurants;
  private boolean hasDroppedRestaurants;

  /** Takes a reservation that has no memory yet, which it grows as the ring fills. */
  ItemTable(ItemIndex index, Reservation memory, long bytes) {
    this.index = index;
    this.memory = memory;
    ring = memory.bytes().asSlice(0, bytes);
    mostStateBytes = (int) Math.min(MOST_STATE_BYTES, bytes / SLACK_PARTS);
    // The last record of a turn may reach past the ring's end, so that no record is split.
    ringBytes = Math.min(bytes - sizeWith(mostStateBytes), ItemIndex.OFFSET_LIMIT) & -Long.BYTES;
    mostItems = index.slots() * 4 / 5;
  }

  /** Gives the item its value. If that fails, the value is garbage. Safe on any thread. */
  boolean read(Item item) {
    long oldest = tail;
    long at = find(item.key, item.post, item.hash);
    if (at < 0 || !readValue(at, item)) {
      return false;
    }
    // The record was in the ring when it was found, so its position is this or a later turn's.
    VarHandle.acquireFence();
    return tail <= oldest + Math.floorMod(at - oldest, ringBytes);
  }

  private boolean readValue(long at, Item item) {
    item.since = ring.get(JAVA_LONG, at + SINCE);
    VarHandle.acquireFence();
    for (int i = 0; i < Item.COUNTS; i++) {
      item.counts[i] = ring.get(JAVA_INT, countAt(at, i));
    }
    int length = ring.get(JAVA_INT, at + STATE_LENGTH);
    if (length < 0 || length > mostStateBytes) {
      return false;
    }
    item.state = length == 0 ? Item.NO_STATE : new byte[length];
    MemorySegment.copy(ring, JAVA_BYTE, at + STATE, item.state, 0, length);
    VarHandle.acquireFence();
    return item.since != CHANGING && item.since == ring.get(JAVA_LONG, at + SINCE);
  }

  /** The offset of a key's record, or -1. */
  long find(long key, long post, long hash) {
    for (long slot = index.home(hash); ; slot = index.next(slot)) {
      long entry = index.entry(slot);
      VarHandle.acquireFence();
      if (entry == ItemIndex.NONE || isOf(entry, key, post, hash)) {
        return entry == ItemIndex.NONE ? -1 : ItemIndex.offset(entry);
      }
    }
  }

  /** The slot with a key's entry, or else the empty one that would take it. */
  private long slotOf(long key, long post, long hash) {
    long slot = index.home(hash);
    while (index.entry(slot) != ItemIndex.NONE && !isOf(index.entry(slot), key, post, hash)) {
      slot = index.next(slot);
    }
    return slot;
  }

  private boolean isOf(long entry, long key, long post, long hash) {
    return ItemIndex.mayBeOf(entry, hash)
        && ring.get(JAVA_LONG, ItemIndex.offset(entry) + KEY) == key
        && ring.get(JAVA_LONG, ItemIndex.offset(entry) + POST) == post;
  }

  /**
   * Brings some keys' entries and then their records into the processor's cache, so that their
   * misses overlap. The caller keeps the result, or the compiler would drop the loads.
   */
  long touch(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += index.entry(index.home(hashes[i]));
    }
    for (int i = 0; i < count; i++) {
      long slot = index.home(hashes[i]);
      long entry = index.entry(slot);
      while (entry != ItemIndex.NONE && !ItemIndex.mayBeOf(entry, hashes[i])) {
        slot = index.next(slot);
        entry = index.entry(slot);
      }
      if (entry != ItemIndex.NONE) {
        long at = ItemIndex.offset(entry);
        sum += ring.get(JAVA_LONG, at) + ring.get(JAVA_INT, at + STATE_LENGTH);
      }
    }
    return sum;
  }

  long since(long at) {
    return ring.get(JAVA_LONG, at + SINCE);
  }

  /** Adds the change's counts to a record, in place, and gives it the change's first cut. */
  void raise(long at, Item change) {
    ring.set(JAVA_LONG, at + SINCE, CHANGING);
    VarHandle.storeStoreFence();
    for (int i = 0; i < Item.COUNTS; i++) {
      long sum = ring.get(JAVA_INT, countAt(at, i)) + change.counts[i];
      if (sum > Integer.MAX_VALUE) {
        remove(change);
        return;
      }
      ring.set(JAVA_INT, countAt(at, i), (int) sum);
    }
    VarHandle.storeStoreFence();
    ring.set(JAVA_LONG, at + SINCE, change.since);
  }

  void setRank(long at, long rank) {
    ring.set(JAVA_INT, at + RANK, (int) rank);
  }

  private long rank(long at) {
    return Integer.toUnsignedLong(ring.get(JAVA_INT, at + RANK));
  }

  /** Whether the next sweep would drop an item of this rank before others. */
  boolean isTooOld(long rank) {
    return rank < droppedRank;
  }

  /** Adds or replaces an item. One whose value does not fit a record is removed. */
  void put(Item item, long rank) {
    if (item.state.length > mostStateBytes
        || (item.counts[0] | item.counts[1] | item.counts[2]) > Integer.MAX_VALUE) {
      remove(item);
      return;
    }
    int size = sizeWith(item.state.length);
    makeRoom(size);
    long at = append(size);
    ring.set(JAVA_LONG, at + KEY, item.key);
    ring.set(JAVA_LONG, at + POST, item.post);
    ring.set(JAVA_LONG, at + SINCE, item.since);
    for (int i = 0; i < Item.COUNTS; i++) {
      ring.set(JAVA_INT, countAt(at, i), (int) item.counts[i]);
    }
    setRank(at, rank);
    ring.set(JAVA_INT, at + STATE_LENGTH, item.state.length);
    MemorySegment.copy(item.state, 0, ring, JAVA_BYTE, at + STATE, item.state.length);
    long slot = slotOf(item.key, item.post, item.hash);
    items += index.entry(slot) == ItemIndex.NONE ? 1 : 0;
    index.set(slot, item.hash, at);
  }

  private void remove(Item item) {
    long slot = slotOf(item.key, item.post, item.hash);
    if (index.entry(slot) != ItemIndex.NONE) {
      index.remove(slot);
      items--;
    }
  }

  private long append(int size) {
    long at = head % ringBytes;
    head += size;
    if (at + size > backedBytes) {
      backedBytes = Math.min(ring.byteSize(), backedBytes + GROWTH_BYTES);
      memory.resize(backedBytes);
    }
    // A reader that sees the new bytes must also see that the tail has passed the old ones.
    VarHandle.storeStoreFence();
    return at;
  }

  private void makeRoom(int size) {
    long end = tail + (long) SWEPT_PER_BYTE * size;
    while (isNearlyFull() && tail < end) {
      sweep(true);
    }
    while (freeBytes() < size || items >= mostItems) {
      sweep(false);
    }
  }

  private boolean isNearlyFull() {
    return freeBytes() < ringBytes / SLACK_PARTS + sizeWith(mostStateBytes)
        || items > mostItems - mostItems / SLACK_PARTS;
  }

  private long freeBytes() {
    return ringBytes - (head - tail);
  }

  private void sweep(boolean keepsNewer) {
    if (tail >= nextSample) {
      sampleRanks();
    }
    long position = tail;
    long at = position % ringBytes;
    int size = sizeAt(at);
    long slot = slotOfRecord(at);
    if (slot >= 0
        && keepsNewer
        && (rank(at) > droppedRank || isSpared(at))
        && freeBytes() >= size) {
      long to = append(size);
      MemorySegment.copy(ring, at, ring, to, size);
      index.set(slot, index.entry(slot), to);
    } else if (slot >= 0) {
      index.remove(slot);
      items--;
      hasDroppedRestaurants |= ring.get(JAVA_LONG, at + POST) == Item.RESTAURANT;
    }
    tail = position + size;
  }

  private boolean isSpared(long at) {
    return sparesRestaurants && ring.get(JAVA_LONG, at + POST) == Item.RESTAURANT;
  }

  /** The slot that leads to a record, or -1 if the record has been replaced or removed. */
  private long slotOfRecord(long at) {
    long key = ring.get(JAVA_LONG, at + KEY);
    long post = ring.get(JAVA_LONG, at + POST);
    long slot = slotOf(key, post, Item.hash(key, post));
    long entry = index.entry(slot);
    return entry != ItemIndex.NONE && ItemIndex.offset(entry) == at ? slot : -1;
  }

  /** The index is in the order of hashes, so any stretch of it is a random sample. */
  private void sampleRanks() {
    nextSample = tail + ringBytes / SAMPLES_PER_TURN;
    long[] sample = new long[(int) Math.min(SAMPLE_SIZE, items)];
    long slot = index.home(Bytes.mix(tail));
    int restaurants = 0;
    for (int found = 0; found < sample.length; slot = index.next(slot)) {
      if (index.entry(slot) != ItemIndex.NONE) {
        long at = ItemIndex.offset(index.entry(slot));
        sample[found++] = at;
        restaurants += ring.get(JAVA_LONG, at + POST) == Item.RESTAURANT ? 1 : 0;
      }
    }
    sparesRestaurants = restaurants * SPARED_RESTAURANT_PARTS <= sample.length;
    long[] ranks =
        Arrays.stream(sample).filter(at -> !isSpared(at)).map(this::rank).sorted().toArray();
    droppedRank = ranks.length == 0 ? 0 : ranks[ranks.length / DROPPED_PARTS];
  }

  /**
   * Names each item from a position on in {@code item}, for as long as the visitor returns true.
   * Returns the position to go on from, which is {@link #end} after the last.
   */
  long visit(long from, Item item, Predicate<Item> visitor) {
    long position = Math.max(from, tail);
    for (boolean goesOn = true; goesOn && position < head; ) {
      long at = position % ringBytes;
      position += sizeAt(at);
      if (slotOfRecord(at) >= 0) {
        item.name(ring.get(JAVA_LONG, at + KEY), ring.get(JAVA_LONG, at + POST));
        goesOn = visitor.test(item);
      }
    }
    return position;
  }

  long end() {
    return head;
  }

  long items() {
    return items;
  }

  /** About how many restaurants a full table spares. */
  long roomForRestaurants() {
    return Math.min(mostItems, ringBytes / sizeWith(0)) / SPARED_RESTAURANT_PARTS;
  }

  boolean hasDroppedRestaurants() {
    return hasDroppedRestaurants;
  }

  /** The part of the ring that has memory. */
  long backedBytes() {
    return backedBytes;
  }

  void clear() {
    index.clear();
    items = 0;
    droppedRank = 0;
    hasDroppedRestaurants = false;
    // The next record starts a turn, so the memory that the ring has is used first.
    head = Math.ceilDiv(head, ringBytes) * ringBytes;
    tail = head;
  }

  private int sizeAt(long at) {
    return sizeWith(ring.get(JAVA_INT, at + STATE_LENGTH));
  }

  private static int sizeWith(int stateBytes) {
    return (STATE + stateBytes + Long.BYTES - 1) & -Long.BYTES;
  }

  private static long countAt(long at, int count) {
    return at + COUNTS + (long) count * Integer.BYTES;
  }
}
