package feedshift.core.event;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The erased form of a post that an earlier release saved with long ids and a text of up to 7
 * bytes. It has a wide {@link PackedHead}, as many bytes of the content hash as fit, and the four
 * that restore the CRC.
 *
 * <p>It thus keeps a part of what every {@link ErasedText} keeps, and nothing else. The rest of the
 * hash is found by testing guesses, as anyone with a hash can. At most 65,536 texts of one length
 * have the CRC, so that takes about a millisecond, and errs once in 2^39 events.
 */
final class TinyText {
  private static final int FIXED_BYTES = PackedHead.WIDE_BYTES + Integer.BYTES;

  /** A post's bytes after its head, but for its one text or URL. */
  private static final int FRAME_BYTES = 4;

  private static final int ABSENT = -1;

  private TinyText() {}

  static boolean fits(EventView event) {
    return PackedHead.fitsWide(event) && event.length() > FIXED_BYTES;
  }

  /** Writes all but the last four bytes. */
  static void write(Event post, long hash, byte[] bytes, int offset, int length) {
    Arrays.fill(bytes, offset, offset + length, (byte) 0);
    PackedHead.writeWide(post, bytes, offset);
    for (int i = 0; i < hashBytes(length); i++) {
      bytes[offset + PackedHead.WIDE_BYTES + i] = (byte) (hash >>> (i * Byte.SIZE));
    }
  }

  static long contentHash(Event head, byte[] bytes, int offset, int length) {
    long kept = 0;
    for (int i = 0; i < hashBytes(length); i++) {
      kept |= Byte.toUnsignedLong(bytes[offset + PackedHead.WIDE_BYTES + i]) << (i * Byte.SIZE);
    }
    if (hashBytes(length) == Long.BYTES) {
      return kept;
    }
    long mask = (1L << (hashBytes(length) * Byte.SIZE)) - 1;
    int crc = Bytes.checksum(bytes, offset, length);
    for (Guess guess : guessesOf(head, length)) {
      OptionalLong hash = guess.findHash(crc, kept, mask);
      if (hash.isPresent()) {
        return hash.getAsLong();
      }
    }
    throw new DamagedData("an erased event's hash does not agree with its checksum");
  }

  private static int hashBytes(int length) {
    return Math.clamp(length - FIXED_BYTES, 0, Long.BYTES);
  }

  /** One for each way to share the bytes between a text and a URL. */
  private static List<Guess> guessesOf(Event head, int length) {
    ByteWriter plain = new ByteWriter();
    head.writeHead(plain);
    int count = Math.max(0, length - plain.size() - FRAME_BYTES);
    List<Guess> guesses =
        new ArrayList<>(List.of(new Guess(head, count, ABSENT), new Guess(head, ABSENT, count)));
    for (int text = 0; text < count; text++) {
      guesses.add(new Guess(head, text, count - 1 - text));
    }
    return guesses;
  }

  /** A whole post whose unknown bytes are set from those of a number. */
  private static final class Guess {
    private final byte[] bytes;
    private final int[] unknown;

    Guess(Event head, int textBytes, int urlBytes) {
      byte[] zeros = filled(head, textBytes, urlBytes, 0);
      byte[] ones = filled(head, textBytes, urlBytes, 1);
      bytes = zeros;
      unknown = IntStream.range(0, zeros.length).filter(i -> zeros[i] != ones[i]).toArray();
    }

    /** A CRC is linear, so elimination gives one number that has it, and the flips that keep it. */
    OptionalLong findHash(int crc, long kept, long mask) {
      int ofZeros = crcWith(0);
      long[] pivots = new long[Integer.SIZE];
      long[] neutral = new long[Long.SIZE];
      int neutrals = 0;
      for (int bit = 0; bit < unknown.length * Byte.SIZE; bit++) {
        long flip = towards(ofZeros, 1L << bit, pivots);
        int change = crcWith(flip) ^ ofZeros;
        if (change == 0) {
          neutral[neutrals++] = flip;
        } else {
          pivots[Integer.numberOfTrailingZeros(change)] = flip;
        }
      }
      long number = towards(crc, 0, pivots);
      if (crcWith(number) != crc) {
        return OptionalLong.empty();
      }
      for (long step = 1; step <= 1L << neutrals; step++) {
        long hash = Event.contentHash(with(number), 0, bytes.length);
        if ((hash & mask) == kept) {
          return OptionalLong.of(hash);
        }
        number ^= neutral[Long.numberOfTrailingZeros(step)];
      }
      return OptionalLong.empty();
    }

    /** Each pivot flips the CRC's bit of its own place, and no lower one. */
    private long towards(int crc, long from, long[] pivots) {
      long number = from;
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        if (pivots[bit] != 0 && ((crcWith(number) ^ crc) >>> bit & 1) != 0) {
          number ^= pivots[bit];
        }
      }
      return number;
    }

    private int crcWith(long number) {
      return Bytes.checksum(with(number), 0, bytes.length);
    }

    private byte[] with(long number) {
      for (int i = 0; i < unknown.length; i++) {
        bytes[unknown[i]] = (byte) (number >>> (i * Byte.SIZE));
      }
      return bytes;
    }

    private static byte[] filled(Event head, int textBytes, int urlBytes, int filler) {
      ByteWriter out = new ByteWriter();
      new Event(
              head.actor(),
              head.id(),
              head.time(),
              head.type(),
              head.subject(),
              0,
              head.rating(),
              filled(textBytes, filler),
              filled(urlBytes, filler))
          .write(out);
      return out.toArray();
    }

    private static byte @Nullable [] filled(int count, int filler) {
      if (count == ABSENT) {
        return null;
      }
      byte[] field = new byte[count];
      Arrays.fill(field, (byte) filler);
      return field;
    }
  }
}
