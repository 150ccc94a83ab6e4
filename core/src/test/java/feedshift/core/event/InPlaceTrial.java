package feedshift.core.event;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Two ways to erase a post that was saved without room. See journal/old-short-texts.md. */
final class InPlaceTrial {
  private static final int POSTS = 10_000;
  private static final int TYPE_AT = 16;

  public static void main(String[] args) {
    SplittableRandom random = new SplittableRandom(1);
    System.out.println("id bits, text bytes: erased today / with the tight head / by growing");
    for (int bits : new int[] {53, 56, 61, 63}) {
      for (int text = 1; text <= 7; text++) {
        int[] erased = new int[3];
        for (int n = 0; n < POSTS; n++) {
          byte[] post = post(random, bits, text);
          erased[0] += ErasedText.fitsIn(view(post)) ? 1 : 0;
          erased[1] += ErasedText.fitsIn(view(post)) || packsTightly(post) ? 1 : 0;
          erased[2] += grows(post) ? 1 : 0;
        }
        System.out.println(bits + ", " + text + ": " + Arrays.toString(erased));
      }
    }
  }

  private static byte[] post(SplittableRandom random, int bits, int textBytes) {
    long[] ids = random.longs(3).map(it -> it >>> (64 - bits) | 1L << (bits - 1)).toArray();
    byte[] text = new byte[textBytes];
    random.nextBytes(text);
    ByteWriter out = new ByteWriter();
    long time = 1_700_000_000_000L + random.nextInt();
    new Event(ids[0], ids[1], time, EventType.CHECKIN, ids[2], 0, 0, text, null).write(out);
    return out.toArray();
  }

  /** One mark, three bits for type and rating, one width for all ids, and 41 bits of time. */
  private static boolean packsTightly(byte[] post) {
    EventView event = view(post);
    int room = (post.length - 12) * 8;
    int width = Math.min(63, (room - 1 - 1 - 3 - 41) / 3);
    long[] ids = {event.actor(), event.id(), event.subject()};
    if (Arrays.stream(ids).anyMatch(id -> id >>> width != 0)) {
      return false;
    }
    BigInteger head = BigInteger.valueOf(event.time());
    for (long id : ids) {
      head = head.shiftLeft(width).or(BigInteger.valueOf(id));
    }
    head = head.shiftLeft(3).or(BigInteger.valueOf(event.type().ordinal()));
    return head.bitLength() + 2 <= room
        && head.shiftRight(3 + 3 * width).longValue() == event.time();
  }

  /** Whether a longer event in today's erased form has the original's hash and checksum. */
  private static boolean grows(byte[] post) {
    ByteWriter out = new ByteWriter();
    ErasedText.write(view(post).toEvent(), view(post).contentHash(), out);
    int reached = ~Bytes.checksum(out.array(), 0, out.size());
    int crc = Bytes.checksum(post, 0, post.length);
    int register = ~crc;
    for (int bit = 0; bit < 32; bit++) {
      register = register < 0 ? (register ^ 0x82f63b78) << 1 | 1 : register << 1;
    }
    byte[] grown = out.putInt(reached ^ register).toArray();
    return grown[TYPE_AT] == post[TYPE_AT]
        && view(grown).isErased()
        && view(grown).contentHash() == view(post).contentHash()
        && Bytes.checksum(grown, 0, grown.length) == crc;
  }

  private static EventView view(byte[] bytes) {
    return new EventView().wrap(bytes, 0, bytes.length);
  }
}
