package feedshift.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives each of a batcher's actors a token that includes all their earlier writes. It depends on
 * the other data center only if that actor has written there, so a partition or a loss leaves the
 * other users alone.
 */
final class Chains {
  static final String HEADER = "Feedshift-Chains";
  static final String SUCCEEDS_HEADER = "Feedshift-Succeeds";

  /** It bounds the memory, and the length of a token. */
  static final int MOST_LOST = 4;

  private final List<Chain> open = new ArrayList<>();
  private final List<LostChain> lost = new ArrayList<>();
  private final RefusedTokens refused;
  private int losses;

  Chains(RefusedTokens refused) {
    this.refused = refused;
    refused.origins.begin();
  }

  /** The header for the next write. */
  String heads() {
    return open.stream().map(Chain::head).collect(Collectors.joining(","));
  }

  /**
   * Takes the answer to a write that was sent with {@link #heads}, and gives the actors' tokens.
   */
  Map<Long, String> saved(Answer answer, Collection<Long> actors) {
    String token = answer.headers().firstValue(Transport.SESSION_HEADER).orElse("");
    List<Chain> sent = List.copyOf(open);
    Chain continued = follow(sent, fatesIn(answer), token, refused.now(answer));
    List<String> succeeded =
        List.of(answer.headers().firstValue(SUCCEEDS_HEADER).orElse("").split(","));
    for (int i = 0; i < sent.size(); i++) {
      if (succeeded.contains(Integer.toString(i))) {
        continued.succeed(sent.get(i), token);
      }
    }
    Map<Long, String> tokens = new HashMap<>();
    Set<Long> distinct = new LinkedHashSet<>(actors);
    for (long actor : distinct) {
      Given given = joined(token, distinct.size() > 1, actor, continued);
      tokens.put(actor, given.token());
      continued.add(actor, token, given);
    }
    return tokens;
  }

  /** Without them, no token is known to include an earlier write. */
  private String fatesIn(Answer answer) {
    if (open.isEmpty()) {
      return "";
    }
    return answer
        .headers()
        .firstValue(HEADER)
        .orElseThrow(() ->
            new FeedshiftException(
                "the events were saved, but the answer lacks the header "
                    + HEADER
                    + ". Have proxies pass it both ways, and upgrade any gateway older than 0.6.0",
                null));
  }

  private Chain follow(List<Chain> sent, String header, String token, RefusedTokens.Moment now) {
    String[] fates = header.split(",", -1);
    int lossesNow = losses + Collections.frequency(List.of(fates), "lost");
    if (lossesNow > losses) {
      // Whoever has heard only of an earlier loss must hear of this one too.
      sent.forEach(chain -> chain.earlierActors().forEach(actor -> settle(actor, lossesNow)));
    }
    Chain continued = null;
    for (int i = 0; i < Math.min(sent.size(), fates.length); i++) {
      Chain chain = sent.get(i);
      if (fates[i].equals("continued") && continued == null) {
        continued = chain;
      } else if (fates[i].equals("continued") && continued != null) {
        continued.absorb(chain, token);
        open.remove(chain);
      } else if (fates[i].equals("lost")) {
        lost.add(chain.end(++losses, now));
        open.remove(chain);
      }
    }
    lost.removeIf(LostChain::hasToldAll);
    while (lost.size() > MOST_LOST) {
      LostChain oldest = lost.remove(0);
      lost.get(0).absorb(oldest);
    }
    if (continued == null) {
      continued = new Chain();
      open.add(continued);
    }
    return continued;
  }

  private void settle(long actor, int lossesNow) {
    for (LostChain chain : lost) {
      if (chain.settle(actor, refused, lossesNow)) {
        open.forEach(successor -> successor.noteHeard(actor));
      }
    }
  }

  private Given joined(String token, boolean isShared, long actor, Chain continued) {
    settle(actor, losses);
    Map<LostChain, String> owed = new LinkedHashMap<>();
    for (LostChain chain : lost) {
      String last = chain.tokenOf(actor);
      if (last != null) {
        owed.put(chain, last);
      }
    }
    List<String> earlier = new ArrayList<>(owed.values());
    for (Chain chain : open) {
      String last = chain.equals(continued) ? null : chain.tokenOf(actor);
      if (last != null) {
        earlier.add(last);
      }
    }
    String text = earlier.isEmpty() ? token : token + "." + String.join(".", earlier);
    Given given = new Given(text, isShared, !earlier.isEmpty(), !owed.isEmpty(), losses);
    owed.forEach((chain, last) -> chain.handedOut(actor, last, given));
    open.forEach(chain -> chain.handedOut(actor, given));
    return given;
  }
}
