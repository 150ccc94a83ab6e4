package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.event.EventView;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Reservation;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a hot set holds. An item's value at a cut is its value in the table, plus the changes of the
 * cuts since. The oldest changes are folded into the table once nobody needs the cut before them.
 *
 * <p>A key is in the table with its whole value, or not at all. It enters with a value that is
 * known for one of the window's cuts: from a store, from another gateway, or because the filter
 * shows that no event has named it yet. One thread writes, and any thread reads.
 */
final class Contents {
  private static final int INDEX_PARTS = 16;

  /** The filter's size is a power of two, so it takes up to this part of the memory. */
  private static final int FILTER_PARTS = 24;

  private static final int KEYS_TOUCHED_AT_ONCE = 32;

  /** What is this recent always enters, in case a jump of the clock has left higher ranks. */
  private static final long RECENT_SECONDS = 60;

  final ItemTable table;
  final KeyFilter filter;

  private final LongSupplier wallMillis;
  private final long fixedBytes;
  private final ArrayDeque<CutChanges> changes = new ArrayDeque<>();
  private final Item change = new Item();
  private final Item held = new Item();
  private final long[] hashes = new long[KEYS_TOUCHED_AT_ONCE];
  private boolean isDirty;
  private long era;
  private long firstCut;
  private boolean hasAllKeys;
  private long changesBytes;

  private final AtomicLong generation = new AtomicLong();
  private volatile @Nullable Window window;

  @SuppressWarnings("unused") // it only keeps the compiler from dropping loads
  private long touched;

  Contents(LongFunction<Reservation> reserve, LongSupplier wallMillis, long bytes) {
    this.wallMillis = wallMillis;
    long filterBytes = Long.highestOneBit(bytes / FILTER_PARTS);
    long indexBytes = (bytes / INDEX_PARTS) & -Long.BYTES;
    fixedBytes = filterBytes + indexBytes;
    Reservation fixed = reserve.apply(fixedBytes);
    fixed.resize(fixedBytes);
    MemorySegment memory = fixed.bytes();
    filter = new KeyFilter(memory.asSlice(0, filterBytes));
    table =
        new ItemTable(
            new ItemIndex(memory.asSlice(filterBytes, indexBytes)),
            reserve.apply(bytes - fixedBytes),
            bytes - fixedBytes);
  }

  /** Null while it cannot be read at any cut. Safe on any thread. */
  @Nullable Window window() {
    return window;
  }

  /**
   * Gives an item its value after so many of a window's changes. False if that is not known. The
   * window may be an old one, unless the generation has risen since. Safe on any thread.
   */
  boolean read(Window from, int steps, Item item) {
    if (!table.read(item)) {
      // A key is in the filter before it is in the table, so this holds during any write.
      VarHandle.acquireFence();
      if (!from.hasAllKeys() || filter.mayHave(item.filterHash())) {
        return false;
      }
      item.clear();
    }
    VarHandle.acquireFence();
    if (generation.get() != from.generation() || item.since > from.cutAfter(steps).number()) {
      return false;
    }
    for (int i = 0; i < steps; i++) {
      CutChanges step = from.changes().get(i);
      if (item.since <= step.from.number()) {
        step.applyTo(item);
      }
    }
    return true;
  }

  /** Whether the item's value is known at the window's base, or from some later cut on. */
  boolean knows(Item item) {
    return (hasAllKeys && !filter.mayHave(item.filterHash()))
        || table.find(item.key, item.post, item.hash) >= 0;
  }

  /** Forgets everything. It cannot be read until it {@link #startAt starts} again. */
  void empty() {
    hide();
    changes.clear();
    changesBytes = 0;
    hasAllKeys = false;
    if (isDirty) {
      table.clear();
      filter.clear();
      isDirty = false;
    }
  }

  /** Starts an empty set at a cut. */
  void startAt(Cut cut, long era) {
    this.era = era;
    firstCut = cut.number();
    hasAllKeys = cut.events() == 0;
    show(cut);
  }

  /** Says that the filter has been given all the keys of the cuts before the set's start. */
  void noteAllKeys() {
    hasAllKeys = true;
    Window shown = window;
    if (shown != null) {
      show(shown.base());
    }
  }

  /** The number of the cut from which it has had all changes. */
  long firstCut() {
    return firstCut;
  }

  boolean hasAllKeys() {
    return hasAllKeys;
  }

  /** Adds the changes from the newest cut to the next. */
  void append(CutChanges next) {
    changes.add(next);
    changesBytes += next.bytes();
    show(changes.getFirst().from);
  }

  long changesBytes() {
    return changesBytes;
  }

  /** The changes that are not in the table yet, oldest first. */
  List<CutChanges> changes() {
    return List.copyOf(changes);
  }

  void foldOldest() {
    CutChanges oldest = changes.remove();
    changesBytes -= oldest.bytes();
    fold(oldest, oldest.to.number());
    show(oldest.to);
  }

  /**
   * Puts a part of the changes to the next cut straight into the table, since all of them would not
   * fit the heap. Nothing can be read until {@link #foldLastPart}.
   */
  void foldPart(CutChanges part) {
    while (!changes.isEmpty()) {
      foldOldest();
    }
    hide();
    fold(part, part.from.number());
  }

  void foldLastPart(CutChanges part) {
    foldPart(part);
    show(part.to);
  }

  /** Adds an item with its value at one of the window's cuts, unless it is there or is too old. */
  void admit(Item item, Cut at) {
    if (table.find(item.key, item.post, item.hash) < 0) {
      item.since = at.number();
      enter(item);
    }
  }

  /**
   * Writes the items from a position in the table on, as {@link #read} gives them, until there are
   * enough bytes. Returns the position to go on from.
   */
  long writeItems(Window from, int steps, long position, ByteWriter out, int enoughBytes) {
    return table.visit(
        position,
        held,
        item -> {
          if (read(from, steps, item)) {
            item.write(out);
          }
          return out.size() < enoughBytes;
        });
  }

  void addToFilter(long[] part, long from, long othersWords) {
    isDirty = true;
    filter.addPart(part, from, othersWords);
  }

  /** The memory outside the heap that it has taken so far. */
  long bytes() {
    return fixedBytes + table.backedBytes();
  }

  private void fold(CutChanges step, long since) {
    long now = nowSeconds();
    for (int first = 0; first < step.size(); first += hashes.length) {
      int count = Math.min(hashes.length, step.size() - first);
      for (int i = 0; i < count; i++) {
        hashes[i] = step.hash(first + i);
      }
      for (int i = 0; i < count; i++) {
        touched += filter.touch(step.filterHash(first + i));
      }
      touched += table.touch(hashes, count);
      for (int i = 0; i < count; i++) {
        step.get(first + i, change).since = since;
        foldChange(step.from.number(), now);
      }
    }
  }

  private void foldChange(long fromCut, long now) {
    long at = table.find(change.key, change.post, change.hash);
    if (at < 0) {
      if (hasAllKeys && !filter.mayHave(change.filterHash())) {
        enter(change);
      } else {
        isDirty = true;
        filter.add(change.filterHash());
      }
    } else if (table.since(at) > fromCut) {
      // It entered at a later cut, so it has this change already.
      return;
    } else if (change.state.length > 0) {
      table.read(held.name(change.key, change.post));
      for (int i = 0; i < Item.COUNTS; i++) {
        change.counts[i] += held.counts[i];
      }
      change.state = Item.merge(held.state, change.state);
      table.put(change, rankOf(change, now));
    } else {
      if (change.post < 0) {
        table.setRank(at, now);
      }
      table.raise(at, change);
    }
  }

  private void enter(Item item) {
    isDirty = true;
    filter.add(item.filterHash());
    long now = nowSeconds();
    long rank = rankOf(item, now);
    if (!table.isTooOld(rank) || rank > now - RECENT_SECONDS) {
      table.put(item, rank);
    }
  }

  /**
   * A post ranks by its time, as in a feed. A user or a restaurant ranks by when it last got a
   * post, so it outlasts its posts.
   */
  private static long rankOf(Item item, long now) {
    return item.state.length == 0
        ? now
        : Math.min(now, new EventView().wrapNext(new ByteReader(item.state)).time() / 1000);
  }

  private long nowSeconds() {
    return wallMillis.getAsLong() / 1000;
  }

  private void show(Cut base) {
    window = new Window(generation.get(), era, base, List.copyOf(changes), hasAllKeys);
  }

  /** Readers that still have a window learn of it after their next read of the table. */
  private void hide() {
    window = null;
    generation.incrementAndGet();
    VarHandle.fullFence();
  }
}
