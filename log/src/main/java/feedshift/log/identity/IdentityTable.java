package feedshift.log.identity;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Sightings of identities in memory: parallel arrays under an open-addressing hash table. */
public final class IdentityTable {
  private long[] actors;
  private long[] ids;
  private long[] hashes;
  private long[] wheres;
  private long[] stamps;

  /** A sighting's number plus one, or 0. At most half full. */
  private int[] slots;

  private int size;

  public IdentityTable(int expected) {
    int capacity = Integer.highestOneBit(Math.max(expected, 4) * 2 - 1);
    actors = new long[capacity];
    ids = new long[capacity];
    hashes = new long[capacity];
    wheres = new long[capacity];
    stamps = new long[capacity];
    slots = new int[capacity * 2];
  }

  public int size() {
    return size;
  }

  /**
   * Adds a sighting, beside any others of the identity. The last three are as for {@link
   * IdentityMatches#add} and {@link IdentityMatches#stampOf}.
   */
  public void add(long actor, long id, long hash, long where, long stamp) {
    if (size == actors.length) {
      grow();
    }
    actors[size] = actor;
    ids[size] = id;
    hashes[size] = hash;
    wheres[size] = where;
    stamps[size] = stamp;
    link(size++);
  }

  public void find(long actor, long id, IdentityMatches into) {
    for (int slot = firstSlot(actor, id); slots[slot] != 0; slot = nextSlot(slot)) {
      int i = slots[slot] - 1;
      if (ids[i] == id && actors[i] == actor) {
        into.add(hashes[i], wheres[i]);
      }
    }
  }

  /** Writes one cell for each identity, in order. It changes nothing, so lookups may go on. */
  public void writeSorted(CellSink out) {
    int[] order = new int[size];
    Arrays.setAll(order, i -> i);
    LongArrays.radixSortIndirect(order, actors, ids, 0, size, false);
    ByteWriter value = new ByteWriter();
    for (int n = 0; n < size; n++) {
      int i = order[n];
      value.putLong(hashes[i]).putSignedVarLong(wheres[i]).putVarLong(stamps[i]);
      if (n + 1 == size || ids[order[n + 1]] != ids[i] || actors[order[n + 1]] != actors[i]) {
        out.add(actors[i], ids[i], value.array(), 0, value.size());
        value.clear();
      }
    }
  }

  /** Reads a cell that {@link #writeSorted} wrote, or several joined. */
  public static void readCell(ByteReader value, IdentityMatches into) {
    while (value.hasRemaining()) {
      into.add(value.getLong(), value.getSignedVarLong());
      value.getVarLong(); // the stamp, which only files the sighting
    }
  }

  private void grow() {
    actors = Arrays.copyOf(actors, size * 2);
    ids = Arrays.copyOf(ids, size * 2);
    hashes = Arrays.copyOf(hashes, size * 2);
    wheres = Arrays.copyOf(wheres, size * 2);
    stamps = Arrays.copyOf(stamps, size * 2);
    slots = new int[size * 4];
    for (int i = 0; i < size; i++) {
      link(i);
    }
  }

  private void link(int i) {
    int slot = firstSlot(actors[i], ids[i]);
    while (slots[slot] != 0) {
      slot = nextSlot(slot);
    }
    slots[slot] = i + 1;
  }

  private int firstSlot(long actor, long id) {
    return (int) SecretHash.of(actor, id) & (slots.length - 1);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
