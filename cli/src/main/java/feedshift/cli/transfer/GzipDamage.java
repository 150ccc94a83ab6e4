package feedshift.cli.transfer;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Where gzip data stops being sound. One flipped bit can garble many lines into other valid events,
 * and only the checksum at the end of their member shows it.
 *
 * @param soundBytes the decompressed size of the members before the damaged one
 */
record GzipDamage(long soundBytes, String cause) {
  /** How far damage near the end may change a member's decompressed size. */
  private static final int MOST_DRIFT = 1 << 16;

  /**
   * Reads the data to its end. Gives null if it is whole or only cut short, which garbles nothing.
   */
  static @Nullable GzipDamage in(InputStream compressed) {
    AtomicLong sound = new AtomicLong();
    Ending ending = new Ending();
    try (GzipCompressorInputStream gzip =
        GzipCompressorInputStream.builder()
            .setInputStream(new TeeInputStream(CloseShieldInputStream.wrap(compressed), ending))
            .setDecompressConcatenated(true)
            .setOnMemberEnd(checked -> sound.set(checked.getBytesRead()))
            .get()) {
      try {
        gzip.transferTo(OutputStream.nullOutputStream());
      } catch (EOFException e) {
        if (!ending.isACutAfter(gzip.getBytesRead() - sound.get())) {
          return new GzipDamage(sound.get(), "its last block has no end");
        }
      }
      return null;
    } catch (EOFException inTheFirstHeader) {
      return null;
    } catch (IOException e) {
      return new GzipDamage(sound.get(), String.valueOf(e.getMessage()));
    }
  }

  String describe() {
    return "the gzip data is damaged ("
        + cause
        + "), so the events from here on may be garbled, and are not saved. Use another copy, or"
        + " unpack this one with gunzip -c and import the lines that you trust";
  }

  /** Keeps the last eight bytes that are written to it. */
  private static final class Ending extends OutputStream {
    private long last;

    @Override
    public void write(int next) {
      last = last >>> Byte.SIZE | (long) next << (Long.SIZE - Byte.SIZE);
    }

    /**
     * A decoder also runs out of input if damage has made it miss the member's end. The input then
     * ends with the member's size, or with the zeros that a power loss leaves.
     */
    boolean isACutAfter(long decompressed) {
      int size = (int) (last >>> Integer.SIZE);
      long drift = Math.abs((long) (size - (int) decompressed));
      return last != 0 && drift > Math.min(MOST_DRIFT, 4 * decompressed);
    }
  }
}
