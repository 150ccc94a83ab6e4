package feedshift.gateway;

import feedshift.core.FeedKey;

/** A place in a feed's order, as a token. It names no store, cut or data center. */
final class Cursor {
  private Cursor() {}

  static String encode(FeedKey key) {
    return TokenFormat.CURSOR.seal(
        out -> out.putVarLong(key.time()).putVarLong(key.id()).putVarLong(key.author()));
  }

  static FeedKey decode(String parameter, String token) {
    return TokenFormat.CURSOR.open(
        parameter,
        token,
        (_, in) -> new FeedKey(in.getVarLong(), in.getVarLong(), in.getVarLong()));
  }
}
