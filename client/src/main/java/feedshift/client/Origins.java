package feedshift.client;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Traces a session's token back to the one that it began with, since each call replaces the text
 * that a batcher handed out. A lost trace costs a needless 409, and hides nothing. Thread-safe.
 */
final class Origins {
  private record Trace(HeldToken token, String origin) {}

  /** Each holder's latest trace, which no number of calls by a few others pushes out. */
  private final Map<Long, Trace> byHolder = new LinkedHashMap<>();

  private final Map<HeldToken, String> byToken = new LinkedHashMap<>();
  private boolean isNeeded;

  /** A client without a batcher keeps nothing. */
  synchronized void begin() {
    isNeeded = true;
  }

  synchronized boolean isNeeded() {
    return isNeeded;
  }

  synchronized String of(HeldToken token) {
    Trace own = byHolder.get(token.holder());
    return own != null && own.token().equals(token)
        ? own.origin()
        : byToken.getOrDefault(token, token.text());
  }

  synchronized void note(HeldToken token, String origin) {
    if (isNeeded && token.holder() != RefusedTokens.ANYONE) {
      Recent.touch(byToken, token, origin, Chain.MOST_ACTORS);
      Recent.touch(byHolder, token.holder(), new Trace(token, origin), Chain.MOST_ACTORS);
    }
  }
}
