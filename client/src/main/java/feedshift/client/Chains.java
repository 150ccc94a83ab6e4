package feedshift.client;

import java.util.ArrayList;
import java.util.Collection;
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

  private static final int MOST_LOST = 4;

  private final List<Chain> chains = new ArrayList<>();
  private final RefusedTokens refused;

  Chains(RefusedTokens refused) {
    this.refused = refused;
  }

  /** The header for the next write. */
  String heads() {
    return open().stream().map(Chain::head).collect(Collectors.joining(","));
  }

  /**
   * Takes the answer to a write that was sent with {@link #heads}, and gives the actors' tokens.
   */
  Map<Long, String> saved(Answer answer, Collection<Long> actors, long nanos) {
    String token = answer.headers().firstValue(Transport.SESSION_HEADER).orElse("");
    Chain continued = follow(fatesIn(answer), token);
    Map<Long, String> tokens = new HashMap<>();
    Set<Long> distinct = new LinkedHashSet<>(actors);
    for (long actor : distinct) {
      Chain.Given given = joined(token, distinct.size() > 1, actor, continued, nanos);
      tokens.put(actor, given.token());
      continued.add(actor, token, given);
    }
    return tokens;
  }

  /** Without them, no token is known to include an earlier write. */
  private String fatesIn(Answer answer) {
    if (open().isEmpty()) {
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

  private Chain follow(String header, String token) {
    List<Chain> sent = open();
    String[] fates = header.split(",", -1);
    Chain continued = null;
    for (int i = 0; i < Math.min(sent.size(), fates.length); i++) {
      if (fates[i].equals("continued") && continued == null) {
        continued = sent.get(i);
      } else if (fates[i].equals("continued") && continued != null) {
        continued.absorb(sent.get(i), token);
        chains.remove(sent.get(i));
      } else if (fates[i].equals("lost")) {
        sent.get(i).markLost();
      }
    }
    List<Chain> lost = chains.stream().filter(Chain::isLost).toList();
    chains.removeAll(lost.subList(0, Math.max(0, lost.size() - MOST_LOST)));
    if (continued == null) {
      continued = new Chain();
      chains.add(continued);
    }
    return continued;
  }

  private Chain.Given joined(
      String token, boolean isShared, long actor, Chain continued, long nanos) {
    Map<Chain, String> earlier = new LinkedHashMap<>();
    for (Chain chain : chains) {
      String last = chain.equals(continued) ? null : chain.tokenOf(actor, refused, nanos);
      if (last != null) {
        earlier.put(chain, last);
      }
    }
    String joined = earlier.isEmpty() ? token : token + "." + String.join(".", earlier.values());
    Chain.Given given = new Chain.Given(joined, isShared);
    earlier.keySet().forEach(chain -> chain.handedOut(actor, given, nanos));
    return given;
  }

  private List<Chain> open() {
    return chains.stream().filter(chain -> !chain.isLost()).toList();
  }
}
