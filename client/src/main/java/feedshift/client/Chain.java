package feedshift.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A batcher's writes in one data center. Each of its tokens includes the ones before it. */
final class Chain {
  static final int MOST_ACTORS = 100_000;

  /** An actor's last token of this chain, and the last one they were given that includes it. */
  record Last(String token, Given given) {}

  /** The oldest comes first. */
  private final Map<Long, Last> tokens = new LinkedHashMap<>();

  private @Nullable String ofForgotten;
  private String head = "";

  String head() {
    return head;
  }

  void add(long actor, String token, Given given) {
    head = token;
    tokens.remove(actor);
    tokens.put(actor, new Last(token, given));
    if (tokens.size() > MOST_ACTORS) {
      Iterator<Last> oldest = tokens.values().iterator();
      ofForgotten = oldest.next().token();
      oldest.remove();
    }
  }

  /** Takes over the actors of a chain that began during a restart. The token includes both. */
  void absorb(Chain other, String token) {
    other.tokens.forEach((actor, last) -> add(actor, token, last.given()));
    if (other.ofForgotten != null) {
      tokens.replaceAll((actor, last) -> new Last(token, last.given()));
      ofForgotten = token;
    }
  }

  /** A token that includes the actor's writes, or null if they have made none. */
  @Nullable String tokenOf(long actor) {
    Last last = tokens.get(actor);
    return last == null ? ofForgotten : last.token();
  }

  /** Notes that the actor was given a token which includes that of {@link #tokenOf}. */
  void handedOut(long actor, Given given) {
    tokens.computeIfPresent(actor, (key, last) -> new Last(last.token(), given));
  }

  /** Some of its events are gone, so it takes no more. */
  LostChain end(int loss) {
    return new LostChain(loss, head, tokens, ofForgotten);
  }
}
