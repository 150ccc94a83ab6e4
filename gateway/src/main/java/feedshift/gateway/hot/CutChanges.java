package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.event.Counters.Subject;
import feedshift.core.event.EventView;
import feedshift.core.event.PostState;
import feedshift.runtime.ByteReader;
import feedshift.views.changes.CounterChanges;
import feedshift.views.changes.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the events between two cuts add to each {@link Item}, whether or not the set holds it. It
 * does not change once a {@link Window} has it.
 */
final class CutChanges {
  private static final Subject[] SUBJECTS = Subject.values();

  // An entry is a key, a post and the counts.
  private static final int POST = 1;
  private static final int COUNTS = 2;
  private static final int WIDTH = COUNTS + Item.COUNTS;

  private static final int LEAST_CAPACITY = 4;
  private static final int BYTES_PER_ENTRY = (WIDTH + 3) * Long.BYTES;
  private static final long HASH_MASK = -1L << Integer.SIZE;

  final Cut from;
  final Cut to;

  /** Each has the high half of a hash, and an entry's number plus one. At least half are 0. */
  private long[] slots;

  private long[] entries;
  private byte[] @Nullable [] states;
  private int size;
  private long stateBytes;

  CutChanges(Cut from, Cut to, int expected) {
    this.from = from;
    this.to = to;
    int capacity = Integer.highestOneBit(2 * Math.max(LEAST_CAPACITY, expected) - 1);
    slots = new long[2 * capacity];
    entries = new long[WIDTH * capacity];
    states = new byte[capacity][];
  }

  void add(Slice slice) {
    EventView event = new EventView();
    for (ByteReader in = slice.read(Slice.Section.POST_STATES); in.hasRemaining(); ) {
      int start = in.position();
      event.wrapNext(in);
      int entry = entryFor(event.actor(), PostState.postId(event));
      states[entry] =
          Item.merge(stateOf(entry), Arrays.copyOfRange(in.array(), start, in.position()));
      stateBytes += in.position() - start;
    }
    for (Subject subject : SUBJECTS) {
      CounterChanges.read(
          subject,
          slice.read(Slice.Section.counting(subject)),
          (key, post, slot, times) -> {
            if (slot < Item.COUNTS) {
              int entry = entryFor(key, Item.postOf(subject, post));
              entries[WIDTH * entry + COUNTS + slot] += times;
            }
          });
    }
  }

  int size() {
    return size;
  }

  /** Roughly what it takes of the heap. */
  long bytes() {
    return (long) states.length * BYTES_PER_ENTRY + stateBytes;
  }

  long filterHash(int entry) {
    return Item.filterHash(entries[WIDTH * entry], entries[WIDTH * entry + POST]);
  }

  long hash(int entry) {
    return Item.hash(entries[WIDTH * entry], entries[WIDTH * entry + POST]);
  }

  /** Makes the item an entry's key and change. */
  Item get(int entry, Item item) {
    add(entry, item.name(entries[WIDTH * entry], entries[WIDTH * entry + POST]));
    return item;
  }

  /** Whether an entry is of more than a post's likes. */
  boolean isOfPosting(int entry) {
    return entries[WIDTH * entry + POST] < 0 || states[entry] != null;
  }

  /** Takes an item from its value at the first cut to that at the second. */
  void applyTo(Item item) {
    long slot = slots[slotOf(item.key, item.post, item.hash)];
    if (slot != 0) {
      add((int) slot - 1, item);
    }
  }

  private void add(int entry, Item item) {
    for (int i = 0; i < Item.COUNTS; i++) {
      item.counts[i] += entries[WIDTH * entry + COUNTS + i];
    }
    item.state = Item.merge(item.state, stateOf(entry));
  }

  private byte[] stateOf(int entry) {
    byte[] state = states[entry];
    return state == null ? Item.NO_STATE : state;
  }

  private int entryFor(long key, long post) {
    if (size == states.length) {
      grow();
    }
    long hash = Item.hash(key, post);
    int slot = slotOf(key, post, hash);
    if (slots[slot] == 0) {
      entries[WIDTH * size] = key;
      entries[WIDTH * size + POST] = post;
      slots[slot] = (hash & HASH_MASK) | ++size;
    }
    return (int) slots[slot] - 1;
  }

  private int slotOf(long key, long post, long hash) {
    int slot = home(hash);
    while (slots[slot] != 0 && !isOf(slots[slot], key, post, hash)) {
      slot = next(slot);
    }
    return slot;
  }

  private boolean isOf(long slot, long key, long post, long hash) {
    int at = WIDTH * ((int) slot - 1);
    return ((slot ^ hash) & HASH_MASK) == 0 && entries[at] == key && entries[at + POST] == post;
  }

  private int home(long hash) {
    return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }

  private void grow() {
    entries = Arrays.copyOf(entries, 2 * entries.length);
    states = Arrays.copyOf(states, 2 * states.length);
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long taken : old) {
      if (taken != 0) {
        int slot = home(taken);
        while (slots[slot] != 0) {
          slot = next(slot);
        }
        slots[slot] = taken;
      }
    }
  }
}
