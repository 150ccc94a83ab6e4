package feedshift.gateway.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import feedshift.core.config.Layout;
import feedshift.gateway.node.Session;
import feedshift.gateway.token.TokenFormat;

/**
 * A position in the stream is a {@link Session} that has seen just the events so far. So it works
 * in both data centers, and notices lost events, as a session does. Its envelope keeps an app from
 * sending one for the other, which would skip events.
 */
final class StreamPosition {
  private StreamPosition() {}

  static String encode(Session position) {
    return TokenFormat.STREAM_POSITION.seal(
        out -> out.putSized(position.encode().getBytes(US_ASCII)));
  }

  static Session decode(Layout layout, String token) {
    return TokenFormat.STREAM_POSITION.open(
        token, in -> Session.decode(layout, new String(in.getSized(), US_ASCII)));
  }
}
