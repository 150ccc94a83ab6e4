package feedshift.client;

import java.util.LinkedHashSet;
import java.util.Set;

/** The latest tokens with which a read was told of a loss, and whose it was. Thread-safe. */
final class RefusedTokens {
  /** In the place of a viewer. No real one is negative. */
  static final long ANYONE = -1;

  private static final int MOST = 20_000;

  private record Refusal(String token, long viewer) {}

  private final Set<Refusal> refusals = new LinkedHashSet<>();

  synchronized void add(String token, long viewer) {
    refusals.add(new Refusal(token, viewer));
    refusals.add(new Refusal(token, ANYONE));
    while (refusals.size() > MOST) {
      refusals.remove(refusals.iterator().next());
    }
  }

  synchronized boolean contains(String token, long viewer) {
    return refusals.contains(new Refusal(token, viewer));
  }
}
