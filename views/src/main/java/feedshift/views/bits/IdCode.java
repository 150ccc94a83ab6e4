package feedshift.views.bits;

/**
 * Codes a list of events' ids, all in one width, for a reader that knows their times. Most apps
 * hand out ids that rise with time, from a counter or a clock. Such an id is written as its
 * difference from a guess, which the one before it and a slope give.
 */
public final class IdCode {
  /** The most that the code takes besides eight bytes for each id. */
  public static final int MOST_HEAD_BYTES = 1 + Float.BYTES + Long.BYTES;

  /** Ids whose first few miss their guesses widely are taken to be random. */
  private static final int TRIED_FIRST = 4;

  private long[] differences = {};
  private boolean isGuessed;
  private float slope;
  private int width;
  private long start;
  private long firstId;
  private long place;
  private long lastId;

  /** Writes at least one id. */
  public void write(long[] times, long[] ids, int count, BitWriter out) {
    // The guesses must save what their slope and first id take.
    int mostWidth = BitWriter.width(ids[0] | ids[count - 1]) - 2 - (Float.SIZE + Long.SIZE) / count;
    isGuessed = mostWidth >= 0 && fits(times, ids, count, mostWidth);
    out.putFlag(isGuessed);
    if (isGuessed) {
      out.put(Integer.toUnsignedLong(Float.floatToRawIntBits(slope)), Float.SIZE);
      out.put(ids[0], Long.SIZE);
    }
    out.putList(isGuessed ? differences : ids, count);
  }

  /** Writes ids so that they take as much whatever their values. */
  public static void writeWhole(long[] ids, int count, BitWriter out) {
    out.putFlag(false).putList(ids, 0, count, Long.MAX_VALUE);
  }

  /** Sets the slope and the differences. False if any of those is wider than the limit. */
  private boolean fits(long[] times, long[] ids, int count, int mostWidth) {
    if (differences.length < count) {
      differences = new long[2 * count];
    }
    int first = Math.min(count, TRIED_FIRST);
    return fitsFirst(times, ids, first, mostWidth) && fitsFirst(times, ids, count, mostWidth);
  }

  private boolean fitsFirst(long[] times, long[] ids, int count, int mostWidth) {
    int earliest = count - 1;
    int latest = 0;
    for (int i = 0; i < count; i++) {
      earliest = times[i] < times[earliest] ? i : earliest;
      latest = times[i] > times[latest] ? i : latest;
    }
    long span = times[latest] - times[earliest];
    slope = span == 0 ? 0 : (float) ((double) (ids[latest] - ids[earliest]) / span);
    long all = 0;
    for (int i = 1; i < count; i++) {
      long difference = ids[i] - guess(ids[i - 1], times[i] - times[i - 1]);
      differences[i] = difference << 1 ^ difference >> 63;
      all |= differences[i];
    }
    return all >>> mostWidth == 0;
  }

  /** Java's arithmetic gives the same result on every machine. */
  private long guess(long idBefore, long timeStep) {
    return idBefore + (long) (timeStep * (double) slope);
  }

  /** Stands before the first of so many ids, and moves the reader past the last. */
  public void open(BitReader in, int count) {
    isGuessed = in.getFlag();
    if (isGuessed) {
      slope = Float.intBitsToFloat(in.getInt(Float.SIZE));
      firstId = in.get(Long.SIZE);
    }
    width = in.getInt(BitWriter.WIDTH_BITS);
    start = in.skip((long) width * count);
    place = start;
    lastId = firstId;
  }

  /** Takes the reader's array, and the id's time less the one before, or 0 for the first. */
  public long next(byte[] bytes, long timeStep) {
    long code = BitReader.get(bytes, place, width);
    place += width;
    if (!isGuessed) {
      return code;
    }
    lastId = guess(lastId, timeStep) + unfold(code);
    return lastId;
  }

  /** Reads all the ids to the start of an array, wherever it stands. It takes their times. */
  public void readAll(byte[] bytes, long[] times, long[] ids, int count) {
    BitReader.getAll(bytes, start, width, ids, 0, count);
    long id = firstId;
    for (int i = 0; isGuessed && i < count; i++) {
      id = guess(id, times[i] - times[Math.max(0, i - 1)]) + unfold(ids[i]);
      ids[i] = id;
    }
  }

  private static long unfold(long code) {
    return code >>> 1 ^ -(code & 1);
  }
}
