package feedshift.client;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A chain with lost events. It stays in an actor's tokens until a read has told them so, however
 * long that takes. Whatever it forgets makes it tell too often, and never too seldom.
 */
final class LostChain {
  /**
   * What an actor's tokens owe to this chain.
   *
   * @param token null once they have heard of the loss
   * @param given the last token they got that includes it, if that is known
   */
  private record Debt(@Nullable String token, @Nullable Given given) {}

  private static final Debt HEARD = new Debt(null, null);

  private final int loss;
  private final RefusedTokens.Moment found;

  /** A read with it is sure to be refused, which is not so for the tokens from before the loss. */
  private final String head;

  private final Map<Long, Debt> actors = new HashMap<>();

  /** Those who may be among the forgotten actors. The one who wrote longest ago comes first. */
  private final Map<Long, Debt> strangers = new LinkedHashMap<>();

  private @Nullable String ofForgotten;

  /** {@code loss} counts the batcher's losses, from 1. */
  LostChain(
      int loss,
      RefusedTokens.Moment found,
      String head,
      Map<Long, Chain.Last> tokens,
      @Nullable String ofForgotten) {
    this.loss = loss;
    this.found = found;
    this.head = head;
    this.ofForgotten = ofForgotten;
    tokens.forEach((actor, last) -> actors.put(actor, new Debt(last.token(), last.given())));
  }

  /** A token that includes the actor's writes, or null if they made none or have heard. */
  @Nullable String tokenOf(long actor) {
    Debt debt = actors.getOrDefault(actor, strangers.get(actor));
    return debt == null ? ofForgotten : debt.token();
  }

  /** Ends the actor's debt if a read has told them of this loss, and says whether it did. */
  boolean settle(long actor, RefusedTokens refused, int lossesNow) {
    Debt debt = actors.getOrDefault(actor, strangers.get(actor));
    Given given = debt == null ? null : debt.given();
    boolean hasHeard =
        given != null
            && given.tellsOf(loss, lossesNow)
            && given.wasRefusedTo(actor, refused, loss, found);
    if (hasHeard) {
      note(actor, HEARD);
    }
    return hasHeard;
  }

  /** Notes that the actor was given a token which includes this one from {@link #tokenOf}. */
  void handedOut(long actor, String token, Given given) {
    note(actor, new Debt(token, given));
  }

  private void note(long actor, Debt debt) {
    if (!actors.containsKey(actor)) {
      Recent.touch(strangers, actor, debt, Chain.MOST_ACTORS);
    } else if (debt.token() == null && ofForgotten == null) {
      actors.remove(actor);
    } else {
      actors.put(actor, debt);
    }
  }

  boolean hasToldAll() {
    return actors.isEmpty() && ofForgotten == null;
  }

  /**
   * Takes over another's actors. Two chains' tokens cannot be merged, so whoever may have written
   * in the other gets one that is sure to be refused.
   */
  void absorb(LostChain other) {
    other.actors.forEach((actor, debt) -> {
      if (debt.token() != null) {
        actors.put(actor, new Debt(head, null));
      }
    });
    if (other.ofForgotten != null || actors.size() > Chain.MOST_ACTORS) {
      actors.clear();
      strangers.clear();
      ofForgotten = head;
    }
  }
}
