package feedshift.engine;

import static feedshift.engine.RecordLog.NONE;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A hash table of the newest record of each key, for one table of a {@link Memtable}. A slot is the
 * high half of a key's hash over that record's address, or 0. One thread writes, and readers take
 * no lock. A table that is full is replaced by a larger one, and stays good for its readers.
 */
final class RecordIndex {
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  final Table table;
  final RecordLog log;
  private final long[] slots;
  private int keys;

  /** Every bit that is set in any row. It only gains bits, so a later value is as good. */
  private long rowMask;

  RecordIndex(Table table, RecordLog log, int expectedKeys) {
    this.table = table;
    this.log = log;
    slots = new long[2 * expectedKeys + 1];
  }

  /** This, or a larger copy, with room for so many more keys. */
  RecordIndex withRoomFor(int more) {
    int wanted = keys + more;
    if (wanted <= slots.length / 3 * 2) {
      return this;
    }
    RecordIndex larger = new RecordIndex(table, log, Math.max(slots.length, wanted));
    for (long slot : slots) {
      if (slot != 0) {
        int at = larger.home(slot);
        while (larger.slots[at] != 0) {
          at = larger.after(at);
        }
        larger.slots[at] = slot;
      }
    }
    larger.keys = keys;
    larger.rowMask = rowMask;
    return larger;
  }

  int keys() {
    return keys;
  }

  int slots() {
    return slots.length;
  }

  /** No row has more bits. */
  int rowBits() {
    return Long.SIZE - Long.numberOfLeadingZeros(rowMask);
  }

  private int home(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == slots.length ? 0 : slot + 1;
  }

  private long get(int slot) {
    return (long) SLOTS.getAcquire(slots, slot);
  }

  long touchSlot(long hash) {
    return slots[home(hash)];
  }

  /** The newest record of what is very likely the key, or NONE if the key is surely absent. */
  int guess(long hash) {
    int at = home(hash);
    long slot = get(at);
    while (slot != 0 && (slot ^ hash) >>> Integer.SIZE != 0) {
      at = after(at);
      slot = get(at);
    }
    return (int) slot;
  }

  /** The key's slot, or the complement of the empty one that it would get. */
  int find(long row, long column, long hash) {
    for (int at = home(hash); ; at = after(at)) {
      long slot = get(at);
      if (slot == 0) {
        return ~at;
      }
      if ((slot ^ hash) >>> Integer.SIZE == 0
          && log.row((int) slot) == row
          && (table.readByRow() || log.word((int) slot) == column)) {
        return at;
      }
    }
  }

  /** A slot's newest record below an address, or NONE. It takes what {@link #find} gives. */
  int recordIn(int slot, int end) {
    int address = slot < 0 ? NONE : (int) get(slot);
    while (address >= end) {
      address = log.previous(address);
    }
    return address;
  }

  /** Makes a record its key's newest. It takes what {@link #find} gives. */
  void set(int slot, long row, long hash, int address) {
    rowMask |= row;
    keys += slot < 0 ? 1 : 0;
    SLOTS.setRelease(
        slots, slot < 0 ? ~slot : slot, hash >>> Integer.SIZE << Integer.SIZE | address);
  }
}
