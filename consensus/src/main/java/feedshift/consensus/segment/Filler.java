package feedshift.consensus.segment;

import feedshift.runtime.DiskFile;
import java.util.Arrays;

/**
 * Bytes that are written ahead of the newest segment's records, for the next records to overwrite.
 * A sync of a file that has grown must also save its new length and blocks, which costs as much as
 * the sync itself. The figures are in journal/acks.md. Only the segment's writing thread uses it.
 */
final class Filler {
  static final int BYTES = 64 << 10;

  /** A smaller segment gets none, so a log with few entries takes no more room than they need. */
  static final long LEAST_SEGMENT_BYTES = 1 << 20;

  /** It is not zero, because a sector that was lost or cannot be read shows as zeros. */
  private static final byte VALUE = (byte) 0xA5;

  /** Larger appends would use the filler up within a few syncs, and every byte is written twice. */
  private static final int LARGEST_APPEND_BYTES = BYTES / 4;

  private static final byte[] PATTERN = new byte[BYTES];

  static {
    Arrays.fill(PATTERN, VALUE);
  }

  private long end;

  /**
   * Writes more if an append has used it all. It never passes {@code fullBytes}, so the file of a
   * full segment ends with its last record.
   */
  void renew(DiskFile file, long appendStart, long appendEnd, long fullBytes) {
    if (appendEnd < Math.max(end, LEAST_SEGMENT_BYTES)
        || appendEnd >= fullBytes
        || appendEnd - appendStart > LARGEST_APPEND_BYTES) {
      return;
    }
    end = Math.min(appendEnd + BYTES, fullBytes);
    file.write(appendEnd, PATTERN, 0, (int) (end - appendEnd));
  }

  /** The file is about to end with its last record again. */
  void forget() {
    end = 0;
  }

  /** Whether a segment has nothing but filler from this offset on. */
  static boolean reachesEnd(Records segment, long offset) {
    if (segment.size() - offset > BYTES) {
      return false;
    }
    byte[] rest = new byte[(int) (segment.size() - offset)];
    return segment.read(offset, rest, rest.length) == rest.length
        && Arrays.equals(rest, 0, rest.length, PATTERN, 0, rest.length);
  }
}
