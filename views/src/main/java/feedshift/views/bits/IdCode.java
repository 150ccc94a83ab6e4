package feedshift.views.bits;

/**
 * Codes a list of events' ids, all in one width, for a reader that knows their times. Most apps
 * hand out ids that rise with time, from a counter or a clock. Such an id is written as its
 * difference from a guess, which the one before it and a slope give.
 */
public final class IdCode {
  /** The most that the code's own description takes. */
  public static final int MOST_HEAD_BYTES = 1 + Float.BYTES + Long.BYTES;

  private int width;
  private boolean isGuessed;
  private float slope;
  private long lastId;

  /** Chooses the code for at least one id, and writes its description. */
  public void start(long[] times, long[] ids, int count, BitWriter out) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= ids[i];
    }
    width = BitWriter.width(bits);
    // The guesses must save what their slope and first id take.
    int mostWidth = width - 1 - (Float.SIZE + Long.SIZE) / count;
    isGuessed = mostWidth >= 0 && fit(times, ids, count, mostWidth);
    out.put(width, BitWriter.WIDTH_BITS).putFlag(isGuessed);
    if (isGuessed) {
      lastId = ids[0];
      out.put(Integer.toUnsignedLong(Float.floatToRawIntBits(slope)), Float.SIZE);
      out.putWide(lastId, Long.SIZE);
    }
  }

  /** Reads a code's description. */
  public void start(BitReader in) {
    width = in.getInt(BitWriter.WIDTH_BITS);
    isGuessed = in.getFlag();
    if (isGuessed) {
      slope = Float.intBitsToFloat(in.getInt(Float.SIZE));
      lastId = in.getWide(Long.SIZE);
    }
  }

  /** Sets the slope, and the width too if the differences are no wider than the limit. */
  private boolean fit(long[] times, long[] ids, int count, int mostWidth) {
    // The earliest and the latest give the best slope, and a feed has them at its ends.
    int earliest = count - 1;
    int latest = 0;
    for (int i = 0; i < count; i++) {
      earliest = times[i] < times[earliest] ? i : earliest;
      latest = times[i] > times[latest] ? i : latest;
    }
    long span = times[latest] - times[earliest];
    slope = span == 0 ? 0 : (float) ((double) (ids[latest] - ids[earliest]) / span);
    long bits = 0;
    for (int i = 1; i < count && bits >>> mostWidth == 0; i++) {
      bits |= fold(ids[i] - guess(ids[i - 1], times[i] - times[i - 1]));
    }
    if (bits >>> mostWidth != 0) {
      return false;
    }
    width = BitWriter.width(bits);
    return true;
  }

  /** Java's arithmetic gives the same result on every machine. */
  private long guess(long idBefore, long timeStep) {
    return idBefore + (long) (timeStep * (double) slope);
  }

  private static long fold(long difference) {
    return difference << 1 ^ difference >> 63;
  }

  /** Writes the next id. Its step is its time less the one before, and 0 for the first. */
  public void put(long id, long timeStep, BitWriter out) {
    out.putWide(isGuessed ? fold(id - guess(lastId, timeStep)) : id, width);
    lastId = id;
  }

  public long get(long timeStep, BitReader in) {
    long code = in.getWide(width);
    if (!isGuessed) {
      return code;
    }
    lastId = guess(lastId, timeStep) + (code >>> 1 ^ -(code & 1));
    return lastId;
  }
}
