package feedshift.client;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A batcher's writes in one data center. Each of its tokens includes the ones before it. */
final class Chain {
  static final int MOST_ACTORS = 100_000;

  /** An actor's last token of this chain, and the last one they were given that includes it. */
  record Last(String token, @Nullable Given given) {}

  /** The oldest comes first. */
  private final Map<Long, Last> tokens = new LinkedHashMap<>();

  private @Nullable String ofForgotten;
  private String head = "";

  /** A token that is refused if more is lost of this data center's earlier chains. */
  private String rest = "";

  /**
   * The actors of those chains, and whether each has heard of a loss, and so needs {@link #rest}.
   */
  private final Map<Long, Boolean> earlier = new HashMap<>();

  String head() {
    return head;
  }

  void add(long actor, String token, @Nullable Given given) {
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
    other.earlier.forEach((actor, hasHeard) -> earlier.merge(actor, hasHeard, Boolean::logicalOr));
    rest = token;
    if (other.ofForgotten != null) {
      tokens.replaceAll((actor, last) -> new Last(token, last.given()));
      ofForgotten = token;
    }
  }

  /** A token that includes the actor's writes, or null if they have made none. */
  @Nullable String tokenOf(long actor) {
    Last last = tokens.get(actor);
    if (last != null) {
      return last.token();
    }
    return ofForgotten == null && earlier.getOrDefault(actor, false) ? rest : ofForgotten;
  }

  /** Follows a lost chain of the same data center. The token comes after all that is left of it. */
  void succeed(Chain lost, String token) {
    rest = token;
    lost.earlier.keySet().forEach(actor -> earlier.putIfAbsent(actor, false));
    lost.tokens.keySet().forEach(actor -> earlier.putIfAbsent(actor, false));
    if (lost.ofForgotten != null || earlier.size() > MOST_ACTORS) {
      earlier.clear();
      ofForgotten = token;
    }
  }

  List<Long> earlierActors() {
    return List.copyOf(earlier.keySet());
  }

  /** A lost chain leaves the actor's tokens, although some of their writes in it may be left. */
  void noteHeard(long actor) {
    earlier.replace(actor, true);
  }

  /** Notes that the actor was given a token which includes that of {@link #tokenOf}. */
  void handedOut(long actor, Given given) {
    tokens.computeIfPresent(actor, (key, last) -> new Last(last.token(), given));
  }

  /** Some of its events are gone, so it takes no more. */
  LostChain end(int loss, RefusedTokens.Moment found) {
    for (long actor : earlier.keySet()) {
      String token = tokenOf(actor);
      if (token != null) {
        tokens.putIfAbsent(actor, new Last(token, null));
      }
    }
    return new LostChain(loss, found, head, tokens, ofForgotten);
  }
}
