package feedshift.log.identity;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.runtime.SecretHash;
import feedshift.views.sort.KeySorter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;

/**
 * Sightings of identities in memory, under an open-addressing hash table. Only a leader looks
 * identities up, so the hash table is filled by the first lookup that needs it.
 */
public final class IdentityTable {
  // A sighting's fields stand side by side, since it is read in an order that no cache foresees.
  private static final int ID = 1;
  private static final int HASH = 2;
  private static final int WHERE = 3;
  private static final int STAMP = 4;
  private static final int WIDTH = 5;

  private long[] sightings;
  private int size;

  /**
   * The low bits are a sighting's number plus one, and the others are of its hash. So a lookup
   * seldom reads another identity's sighting. At most half are not 0.
   */
  private int[] slots = {0};

  private int linked;

  public IdentityTable(int expected) {
    sightings = new long[WIDTH * Integer.highestOneBit(Math.max(expected, 4) * 2 - 1)];
  }

  public int size() {
    return size;
  }

  /**
   * Adds a sighting, beside any others of the identity. The last three are as for {@link
   * IdentityMatches#add} and {@link IdentityMatches#stampOf}.
   */
  public void add(long actor, long id, long hash, long where, long stamp) {
    int at = WIDTH * size++;
    if (at == sightings.length) {
      sightings = Arrays.copyOf(sightings, 2 * at);
    }
    sightings[at] = actor;
    sightings[at + ID] = id;
    sightings[at + HASH] = hash;
    sightings[at + WHERE] = where;
    sightings[at + STAMP] = stamp;
  }

  /** Use it on one thread at a time. */
  public void find(long actor, long id, IdentityMatches into) {
    if (linked < size) {
      linkNew();
    }
    long hash = SecretHash.of(actor, id);
    int mask = slots.length - 1;
    for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if ((slots[slot] & ~mask) == tagOf(hash, mask)) {
        int at = WIDTH * ((slots[slot] & mask) - 1);
        if (sightings[at] == actor && sightings[at + ID] == id) {
          into.add(sightings[at + HASH], sightings[at + WHERE]);
        }
      }
    }
  }

  /** Writes one cell for each identity, in order. It changes nothing, so lookups may go on. */
  public void writeSorted(CellSink out) {
    int[] order = sortedPlaces();
    ByteWriter value = new ByteWriter();
    for (int n = 0; n < size; n++) {
      int at = order[n];
      value
          .putLong(sightings[at + HASH])
          .putSignedVarLong(sightings[at + WHERE])
          .putLongVarLong(sightings[at + STAMP]);
      if (n + 1 == size || compare(at, order[n + 1]) != 0) {
        out.add(sightings[at], sightings[at + ID], value.array(), 0, value.size());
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

  /** Sorts plain numbers, of an actor's leading bits and a sighting's number, and then the ties. */
  private int[] sortedPlaces() {
    long allActors = 0;
    for (int n = 0; n < size; n++) {
      allActors |= sightings[WIDTH * n];
    }
    int numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
    long numberMask = (1L << numberBits) - 1;
    int dropped = Math.max(0, numberBits + 1 - Long.numberOfLeadingZeros(allActors));
    long[] keys = new long[size];
    for (int n = 0; n < size; n++) {
      keys[n] = sightings[WIDTH * n] >>> dropped << numberBits | n;
    }
    new KeySorter().sort(keys, size, Pacer.NONE);
    long[] spare = keys.clone();
    LongComparator byIdentity =
        (one, other) ->
            compare(WIDTH * (int) (one & numberMask), WIDTH * (int) (other & numberMask));
    for (int first = 0, end = 1; first < size; end++) {
      if (end == size || (keys[end] ^ keys[first]) > numberMask) {
        if (end - first > 1) {
          LongArrays.mergeSort(keys, first, end, byIdentity, spare);
        }
        first = end;
      }
    }
    int[] places = new int[size];
    Arrays.setAll(places, n -> WIDTH * (int) (keys[n] & numberMask));
    return places;
  }

  private int compare(int one, int other) {
    return sightings[one] != sightings[other]
        ? Long.compare(sightings[one], sightings[other])
        : Long.compare(sightings[one + ID], sightings[other + ID]);
  }

  private void linkNew() {
    if (2 * size > slots.length) {
      slots = new int[2 * sightings.length / WIDTH];
      linked = 0;
    }
    int mask = slots.length - 1;
    for (; linked < size; linked++) {
      long hash = SecretHash.of(sightings[WIDTH * linked], sightings[WIDTH * linked + ID]);
      int slot = (int) hash & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = tagOf(hash, mask) | (linked + 1);
    }
  }

  private static int tagOf(long hash, int mask) {
    return (int) (hash >>> Integer.SIZE) & ~mask;
  }
}
