package feedshift.gateway.token;

import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import java.util.Base64;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** The envelope of an opaque token: a kind, a version, the content and a checksum, in base64url. */
public enum TokenFormat {
  CURSOR("cursor", 4),
  SESSION(Request.SESSION_HEADER, 4),
  POSITION("since", 1),
  LIST_CURSOR("cursor", 1),
  STREAM_POSITION("after", 1);

  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private final String field;
  private final int newestVersion;

  TokenFormat(String field, int newestVersion) {
    this.field = field;
    this.newestVersion = newestVersion;
  }

  public String seal(Consumer<ByteWriter> content) {
    return seal(newestVersion, content);
  }

  public String seal(int version, Consumer<ByteWriter> content) {
    ByteWriter out = new ByteWriter().putByte(ordinal()).putByte(version);
    content.accept(out);
    return ENCODER.encodeToString(out.putInt(Bytes.checksum(out.array(), 0, out.size())).toArray());
  }

  /** Reads a token's content, or throws a {@link Problem}. */
  public <T> T open(String token, Function<ByteReader, T> content) {
    return open(token, (_, in) -> content.apply(in));
  }

  /** The same for content that depends on the version. */
  <T> T open(String token, BiFunction<Integer, ByteReader, T> content) {
    return open(field, token, content);
  }

  /** The same for a token that came under another name. */
  public <T> T open(String name, String token, BiFunction<Integer, ByteReader, T> content) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(token);
      int end = bytes.length - Integer.BYTES;
      if (end < 2
          || bytes[0] != ordinal()
          || Bytes.getInt(bytes, end) != Bytes.checksum(bytes, 0, end)
          || !ENCODER.encodeToString(bytes).equals(token)) {
        throw garbage(name);
      }
      if (bytes[1] < 1 || bytes[1] > newestVersion) {
        throw Problem.invalid(name, "comes from a newer release");
      }
      ByteReader in = new ByteReader(bytes, 2, end - 2);
      T value = content.apply((int) bytes[1], in);
      if (in.hasRemaining()) {
        throw garbage(name);
      }
      return value;
    } catch (IllegalArgumentException | DamagedData e) {
      throw garbage(name);
    }
  }

  /** A position or an id. Anyone can make a token, so decoders check the range of every number. */
  public static long natural(ByteReader in) {
    return upTo(Long.MAX_VALUE, in);
  }

  static long upTo(long most, ByteReader in) {
    long number = in.getVarLong();
    if (number < 0 || number > most) {
      throw new DamagedData("a number is out of range");
    }
    return number;
  }

  private static Problem garbage(String name) {
    return Problem.invalid(name, "is not one that this cluster gave out: send it back unchanged");
  }
}
