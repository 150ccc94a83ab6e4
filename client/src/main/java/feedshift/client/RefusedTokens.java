package feedshift.client;

import java.util.LinkedHashSet;
import java.util.Set;

/** The latest tokens with which a read was told of a loss. Thread-safe. */
final class RefusedTokens {
  private static final int MOST = 10_000;

  private final Set<String> tokens = new LinkedHashSet<>();

  synchronized void add(String token) {
    tokens.add(token);
    if (tokens.size() > MOST) {
      tokens.remove(tokens.iterator().next());
    }
  }

  synchronized boolean contains(String token) {
    return tokens.contains(token);
  }
}
