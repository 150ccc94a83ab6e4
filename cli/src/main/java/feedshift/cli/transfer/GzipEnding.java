package feedshift.cli.transfer;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Watches gzip data go by, to tell a file that is only cut short from one in which something
 * follows the cut. The decoder runs out of input in both.
 */
final class GzipEnding extends OutputStream {
  /** How far damage near the end may change a member's decompressed size. */
  private static final int MOST_DRIFT = 1 << 16;

  /** A decoder that reads more foreign bytes than these meets an error by itself. */
  private static final int MOST_FOREIGN_BYTES = 1 << 20;

  private static final int SECTOR_BYTES = 512;
  private static final int LAST_SYSTEM = 19;
  private static final int UNKNOWN_SYSTEM = 255;

  /** The last eight bytes, with the newest on top, and the eight before them. */
  private long last;

  private long beforeLast;

  private long headers;
  private long sinceHeader;
  private long zeros;
  private long sinceLostSector = MOST_FOREIGN_BYTES;

  @Override
  public void write(int next) {
    beforeLast = beforeLast >>> Byte.SIZE | last << (Long.SIZE - Byte.SIZE);
    last = last >>> Byte.SIZE | (long) next << (Long.SIZE - Byte.SIZE);
    zeros = byteAt(7) == 0 ? zeros + 1 : 0;
    sinceLostSector = zeros >= SECTOR_BYTES ? 0 : sinceLostSector + 1;
    sinceHeader++;
    if (endsWithAHeader()) {
      headers++;
      sinceHeader = 0;
    }
  }

  /**
   * Whether nothing suggests that bytes follow the cut: no further piece, gzipped or plain, none of
   * the zeros that a lost block leaves, and no size of a member whose end the decoder has missed.
   */
  boolean isOnlyCut(long wholeMembers, long decompressedSince) {
    boolean hasAnotherPiece = headers > wholeMembers + 1 && sinceHeader < MOST_FOREIGN_BYTES;
    boolean hasZeros = zeros >= 2 || sinceLostSector < MOST_FOREIGN_BYTES;
    long drift = Math.abs((long) ((int) (last >>> Integer.SIZE) - (int) decompressedSince));
    return !hasAnotherPiece
        && !endsWithText()
        && !hasZeros
        && drift > Math.min(MOST_DRIFT, 4 * decompressedSince);
  }

  /** The ten bytes of RFC 1952: the magic, deflate, flags, a time, the level and the system. */
  private boolean endsWithAHeader() {
    return beforeLast >>> (Long.SIZE - Short.SIZE) == 0x8b1f
        && byteAt(0) == 8
        && byteAt(1) < 32
        && byteAt(6) <= 4
        && (byteAt(7) <= LAST_SYSTEM || byteAt(7) == UNKNOWN_SYSTEM);
  }

  private boolean endsWithText() {
    ByteBuffer tail = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return TextEnding.isText(tail.putLong(beforeLast).putLong(last).array());
  }

  private int byteAt(int index) {
    return (int) (last >>> (index * Byte.SIZE)) & 0xff;
  }
}
