package feedshift.client;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * A token as an app keeps it. Many users get the same text from a gateway, so a batcher adds a mark
 * that names the actor. The mark is an empty session, so any program may send it to a gateway.
 *
 * @param holder the actor, or {@link RefusedTokens#ANYONE} if the token is not from a batcher
 */
record HeldToken(String text, long holder) {
  private static final int LONGEST_MARK = 18;

  /** A mark that is damaged stays in the text, for the gateway to judge. */
  static HeldToken parse(String token) {
    int dot = token.lastIndexOf('.');
    if (dot > 0) {
      HeldToken held = new HeldToken(token.substring(0, dot), actorIn(token.substring(dot + 1)));
      if (held.toString().equals(token)) {
        return held;
      }
    }
    return new HeldToken(token, RefusedTokens.ANYONE);
  }

  /**
   * With a newer text in the place of an older one that it includes. Any other parts stay, joined
   * with dots, until a gateway makes one token of them.
   */
  HeldToken renewed(String older, String newer) {
    if (text.equals(older)) {
      return new HeldToken(newer, holder);
    }
    Set<String> parts = partsOf(text);
    parts.removeAll(partsOf(older));
    parts.addAll(partsOf(newer));
    return new HeldToken(String.join(".", parts), holder);
  }

  int parts() {
    return partsOf(text).size();
  }

  private static Set<String> partsOf(String text) {
    Set<String> parts = new LinkedHashSet<>(Arrays.asList(text.split("\\.", -1)));
    parts.remove("");
    return parts;
  }

  @Override
  public String toString() {
    return holder == RefusedTokens.ANYONE || text.isEmpty() ? text : text + "." + mark();
  }

  /** The actor takes the place of the history, whose bit 31 must be clear. */
  private String mark() {
    long history = ((holder >>> 31) << 32) | (holder & Integer.MAX_VALUE);
    ByteBuffer out = ByteBuffer.allocate(LONGEST_MARK).order(ByteOrder.LITTLE_ENDIAN);
    out.put((byte) 1).put((byte) 2);
    long rest = (history << 1) ^ (history >> 63);
    for (; (rest >>> 7) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest).putShort((short) 0);
    CRC32C checksum = new CRC32C();
    checksum.update(out.array(), 0, out.position());
    out.putInt((int) checksum.getValue());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Arrays.copyOf(out.array(), out.position()));
  }

  /** Whom that part names, if it is a mark. */
  private static long actorIn(String part) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(part);
    } catch (IllegalArgumentException e) {
      return RefusedTokens.ANYONE;
    }
    long zigzag = 0;
    for (int i = Math.min(bytes.length, LONGEST_MARK) - 7; i >= 2; i--) {
      zigzag = (zigzag << 7) | (bytes[i] & 0x7f);
    }
    long history = (zigzag >>> 1) ^ -(zigzag & 1);
    return ((history >>> 32) << 31) | (history & Integer.MAX_VALUE);
  }
}
