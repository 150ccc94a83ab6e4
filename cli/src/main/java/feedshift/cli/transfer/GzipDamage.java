package feedshift.cli.transfer;

import java.io.BufferedInputStream;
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
 * Where gzip data stops being proven sound. A flipped bit, or any bytes that follow a cut, can
 * garble lines into other valid events. Only the checksum at the end of a member rules that out, so
 * a member without its end is trusted only if it looks merely cut short.
 *
 * @param soundBytes the decompressed size of the members before the damaged one
 */
record GzipDamage(long soundBytes, String flaw) {

  /** Reads the data to its end, and gives null if it is whole or only cut short. */
  static @Nullable GzipDamage in(InputStream compressed) {
    AtomicLong sound = new AtomicLong();
    AtomicLong members = new AtomicLong();
    GzipEnding ending = new GzipEnding();
    // The decoder steps back at each member's end. The buffer keeps those bytes from passing twice.
    InputStream watched =
        new BufferedInputStream(
            new TeeInputStream(CloseShieldInputStream.wrap(compressed), ending));
    try (GzipCompressorInputStream gzip =
        GzipCompressorInputStream.builder()
            .setInputStream(watched)
            .setDecompressConcatenated(true)
            .setOnMemberEnd(checked -> {
              sound.set(checked.getBytesRead());
              members.incrementAndGet();
            })
            .get()) {
      try {
        gzip.transferTo(OutputStream.nullOutputStream());
      } catch (EOFException _) {
        if (!ending.isOnlyCut(members.get(), gzip.getBytesRead() - sound.get())) {
          return new GzipDamage(
              sound.get(),
              "cut short, and other bytes seem to follow the cut (a mere cut seldom looks like that)");
        }
      }
      return null;
    } catch (EOFException inTheFirstHeader) {
      return null;
    } catch (IOException e) {
      return new GzipDamage(sound.get(), "damaged (" + e.getMessage() + ")");
    }
  }

  String describe() {
    return "the gzip data is "
        + flaw
        + ", so the events from here on may be garbled, and are not saved. Use another copy, or"
        + " unpack this one with gunzip -c and import the lines that you trust";
  }
}
