package feedshift.gateway.token;

import static java.nio.charset.StandardCharsets.US_ASCII;

import feedshift.core.feed.FeedKey;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A page's {@code next} or {@code top}: a place in a feed's order. It is good on any store, in
 * either data center.
 *
 * @param seen in a {@code top}, what the reader has; in the {@code next} of a refresh, what the
 *     rest of that refresh is to show
 * @param session what the next page must include, as a session's token, or empty
 * @param guard 0, or what makes the app reload. In a {@code top} whose floor has passed posts that
 *     may still arrive, it is the Unix milliseconds from which it must. In the {@code next} of a
 *     refresh, it is one more than the unfollows, mutes, blocks and hides that its first page
 *     counted
 */
public record Cursor(FeedKey place, @Nullable Coverage seen, String session, long guard) {
  public Cursor(FeedKey place, @Nullable Coverage seen, String session) {
    this(place, seen, session, 0);
  }

  public Cursor(FeedKey place) {
    this(place, null, "");
  }

  public String encode() {
    long salt = seen == null ? Coverage.NO_SALT : seen.neededSalt();
    boolean isSalted = salt != Coverage.NO_SALT;
    return TokenFormat.CURSOR.seal(
        seen == null ? 1 : isSalted ? 4 : guard == 0 ? 2 : 3,
        out -> {
          write(place, out);
          if (isSalted) {
            out.putLong(salt);
          }
          if (seen != null) {
            seen.write(out);
            out.putSized(session.getBytes(US_ASCII));
          }
          if (guard != 0 || isSalted) {
            out.putVarLong(guard);
          }
        });
  }

  public static Cursor decode(String parameter, String token) {
    return TokenFormat.CURSOR.open(
        parameter,
        token,
        (version, in) ->
            version == 1
                ? new Cursor(readPlace(in))
                : new Cursor(
                    readPlace(in),
                    Coverage.read(in, version == 4 ? in.getLong() : Coverage.NO_SALT),
                    new String(in.getSized(), US_ASCII),
                    version == 2 ? 0 : TokenFormat.natural(in)));
  }

  static ByteWriter write(FeedKey place, ByteWriter out) {
    return out.putVarLong(place.time()).putVarLong(place.id()).putVarLong(place.author());
  }

  static FeedKey readPlace(ByteReader in) {
    return new FeedKey(TokenFormat.natural(in), TokenFormat.natural(in), TokenFormat.natural(in));
  }
}
