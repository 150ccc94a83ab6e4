package feedshift.views.sort;

import feedshift.engine.Touches;
import feedshift.runtime.Pacer;
import java.util.Arrays;

/**
 * Records that are dealt into buckets as they come, by the leading bits in which their first fields
 * differ. That costs one pass through memory, where a sort of as many takes several. A bucket is a
 * chain of short stretches of one array.
 */
final class DealtRecords {
  static final int STRETCH_RECORDS = 32;

  private final int width;
  private final int stretchFields;
  private final int mostStretches;
  private final Pacer pacer;

  /** For each bucket: its first stretch, where its next record goes, and its last stretch's end. */
  private final int[] firsts;

  private final int[] places;
  private final int[] ends;

  /** All first fields have this one's bits above those that choose the bucket. */
  private final long prefix;

  private final int[] batchPlaces = new int[Touches.BATCH];

  private long[] fields;

  /** The stretch that follows each in its bucket. */
  private int[] links;

  private int stretches;
  private int shift;

  /** Takes any one of the first fields. The number of buckets is a power of two. */
  DealtRecords(long anyKey, int width, int buckets, int mostRecords, Pacer pacer) {
    this.width = width;
    this.pacer = pacer;
    stretchFields = STRETCH_RECORDS * width;
    mostStretches = mostRecords / STRETCH_RECORDS;
    firsts = new int[buckets];
    places = new int[buckets];
    ends = new int[buckets];
    links = new int[buckets];
    fields = new long[links.length * stretchFields];
    prefix = anyKey;
  }

  /** The records are in the order of their first fields without so many low bits. It only rises. */
  int shift() {
    return shift;
  }

  boolean hasRoomFor(int records) {
    return stretches + Math.ceilDiv(records, STRETCH_RECORDS) <= mostStretches;
  }

  /** Adds the records at the start of an array, for which it has room. */
  void addAll(long[] records, int end) {
    long differing = 0;
    for (int at = 0; at < end; at += width) {
      differing |= records[at] ^ prefix;
    }
    if (differing >>> shift >= places.length) {
      widen(Long.numberOfLeadingZeros(places.length - 1) - Long.numberOfLeadingZeros(differing));
    }
    for (int from = 0; from < end; from += Touches.BATCH * width) {
      addBatch(records, from, Math.min(Touches.BATCH, (end - from) / width));
    }
  }

  /** Writes that miss the processor's cache wait for one another, so their lines are read first. */
  private void addBatch(long[] records, int from, int count) {
    int[] targets = batchPlaces;
    for (int i = 0; i < count; i++) {
      targets[i] = place(records[from + i * width]);
    }
    long[] all = fields;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += all[targets[i] + width - 1];
    }
    Touches.keep(sum);
    for (int i = 0; i < count; i++) {
      Records.move(records, from + i * width, all, targets[i], width);
    }
  }

  private int place(long key) {
    int bucket = (int) (key >>> shift) & (places.length - 1);
    int at = places[bucket] == ends[bucket] ? lengthen(bucket) : places[bucket];
    places[bucket] = at + width;
    return at;
  }

  /** Gives a bucket another stretch, and returns where that starts. */
  private int lengthen(int bucket) {
    if (stretches == links.length) {
      links = Arrays.copyOf(links, (int) Math.min(2L * stretches, mostStretches + ends.length));
      fields = Arrays.copyOf(fields, Math.multiplyExact(links.length, stretchFields));
    }
    if (ends[bucket] == 0) {
      firsts[bucket] = stretches;
    } else {
      links[ends[bucket] / stretchFields - 1] = stretches;
    }
    ends[bucket] = ++stretches * stretchFields;
    return ends[bucket] - stretchFields;
  }

  /** Deals all again, into buckets that at least double the range of keys. */
  private void widen(int newShift) {
    RecordRun all = inOrder(STRETCH_RECORDS);
    clear();
    fields = new long[fields.length];
    links = new int[links.length];
    shift = newShift;
    for (int read = 1; all.advance(0); read++) {
      addAll(all.fields, all.end());
      all.at = all.end();
      if (read % places.length == 0) {
        pacer.step();
      }
    }
  }

  /** Makes way for new records, which overwrite the old ones. */
  void clear() {
    Arrays.fill(places, 0);
    Arrays.fill(ends, 0);
    stretches = 0;
  }

  /** Reads the buckets in order, in blocks of up to so many records, which hold a whole stretch. */
  RecordRun inOrder(int blockRecords) {
    return new RecordRun(new Walk(), blockRecords * width);
  }

  private final class Walk implements RecordRun.Source {
    private final long[] records = fields;
    private final int[] following = links;
    private final int[] bucketEnds = places.clone();

    /** For each bucket, the stretch that is read next. */
    private final int[] unread = firsts.clone();

    private int bucket;

    @Override
    public int read(long[] into) {
      int filled = 0;
      while (bucket < unread.length && filled + stretchFields <= into.length) {
        if (bucketEnds[bucket] == 0) {
          bucket++;
          continue;
        }
        // A bucket's stretches rise, so only its last one reaches its end.
        int start = unread[bucket] * stretchFields;
        int length = Math.min(stretchFields, bucketEnds[bucket] - start);
        System.arraycopy(records, start, into, filled, length);
        filled += length;
        if (start + length == bucketEnds[bucket]) {
          bucket++;
        } else {
          unread[bucket] = following[unread[bucket]];
        }
      }
      return filled;
    }
  }
}
