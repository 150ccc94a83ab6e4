package feedshift.client;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Traces a session's token back to the one that it began with, since each call replaces the text
 * that a batcher handed out. A lost trace costs a needless 409, and hides nothing. Thread-safe.
 */
final class Origins {
  private record Trace(String token, String origin) {}

  /** All who read at one moment get the same text, so a user's own trace comes first. */
  private final Map<Long, Trace> byUser = new LinkedHashMap<>();

  private final Map<String, String> byToken = new LinkedHashMap<>();
  private boolean isNeeded;

  /** A client without a batcher keeps nothing. */
  synchronized void begin() {
    isNeeded = true;
  }

  synchronized String of(String token, long user) {
    Trace own = byUser.get(user);
    return own != null && own.token().equals(token)
        ? own.origin()
        : byToken.getOrDefault(token, token);
  }

  synchronized void note(String token, long user, String origin) {
    if (isNeeded && !origin.isEmpty()) {
      Recent.touch(byToken, token, origin, Chain.MOST_ACTORS);
      Recent.touch(byUser, user, new Trace(token, origin), Chain.MOST_ACTORS);
    }
  }
}
