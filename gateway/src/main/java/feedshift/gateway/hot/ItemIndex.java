package feedshift.gateway.hot;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * A hash table with linear probing, from hashes to offsets in a ring. An entry has the hash's high
 * bits and the offset, so the caller must compare keys. One thread writes. A reader on another may
 * miss an entry that is being moved.
 */
final class ItemIndex {
  static final long NONE = 0;

  private static final int OFFSET_BITS = 34;
  private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

  /** Offsets are multiples of eight, and below this. */
  static final long OFFSET_LIMIT = OFFSET_MASK * Long.BYTES;

  private final MemorySegment entries;
  private final long slots;

  /** Takes zeros. The caller keeps some slots empty. */
  ItemIndex(MemorySegment entries) {
    this.entries = entries;
    slots = entries.byteSize() / Long.BYTES;
  }

  long slots() {
    return slots;
  }

  /** The first slot to try for a hash, or for the hash of an entry. */
  long home(long hash) {
    return Math.unsignedMultiplyHigh(hash & ~OFFSET_MASK, slots);
  }

  long next(long slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  long entry(long slot) {
    return entries.getAtIndex(JAVA_LONG, slot);
  }

  static boolean mayBeOf(long entry, long hash) {
    return ((entry ^ hash) & ~OFFSET_MASK) == 0;
  }

  static long offset(long entry) {
    return ((entry & OFFSET_MASK) - 1) * Long.BYTES;
  }

  /** Whoever reads the entry also sees what was written before it. */
  void set(long slot, long hash, long offset) {
    VarHandle.releaseFence();
    entries.setAtIndex(JAVA_LONG, slot, (hash & ~OFFSET_MASK) | (offset / Long.BYTES + 1));
  }

  /** Later entries move up into the hole, so that no marker of it is needed. */
  void remove(long slot) {
    long hole = slot;
    for (long at = next(hole); entry(at) != NONE; at = next(at)) {
      if (Math.floorMod(at - home(entry(at)), slots) >= Math.floorMod(at - hole, slots)) {
        entries.setAtIndex(JAVA_LONG, hole, entry(at));
        hole = at;
      }
    }
    entries.setAtIndex(JAVA_LONG, hole, NONE);
  }

  void clear() {
    entries.fill((byte) 0);
  }
}
