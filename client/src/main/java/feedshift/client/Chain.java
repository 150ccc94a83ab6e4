package feedshift.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A batcher's writes in one data center. Each of its tokens includes the ones before it. */
final class Chain {
  static final int MOST_ACTORS = 100_000;

  /** Only a read ends a loss, and another process may make that read unseen. */
  private static final long REPEAT_LOSS_NANOS = Duration.ofMinutes(1).toNanos();

  /** Stands for every actor that has been forgotten. No real actor is negative. */
  private static final long FORGOTTEN = -1;

  /**
   * A token that an actor was given. A batch's actors get the same text, so a read with it is known
   * to be this actor's only if it has them as its viewer, or if they had the batch to themselves.
   */
  record Given(String token, boolean isShared) {
    boolean wasRefusedTo(long actor, RefusedTokens refused) {
      return refused.contains(token, isShared ? actor : RefusedTokens.ANYONE);
    }
  }

  /** An actor's last token of this chain, and the last one they were given that includes it. */
  private record Last(String token, Given given) {}

  /** The oldest comes first. */
  private final Map<Long, Last> tokens = new LinkedHashMap<>();

  /** When each actor was first given a token after the loss was known. */
  private final Map<Long, Long> reportedSince = new HashMap<>();

  private @Nullable String ofForgotten;
  private String head = "";
  private boolean isLost;

  String head() {
    return head;
  }

  boolean isLost() {
    return isLost;
  }

  /** Some of its events are gone, so it takes no more. */
  void markLost() {
    isLost = true;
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

  /** A token that includes the actor's writes, or null if there are none left to vouch for. */
  @Nullable String tokenOf(long actor, RefusedTokens refused, long nanos) {
    Last last = tokens.get(actor);
    if (isLost
        && (nanos - reportedSince.getOrDefault(keyOf(actor), nanos) > REPEAT_LOSS_NANOS
            || (last != null && last.given().wasRefusedTo(actor, refused)))) {
      return null;
    }
    return last == null ? ofForgotten : last.token();
  }

  /** Notes that the actor was given a token which includes that of {@link #tokenOf}. */
  void handedOut(long actor, Given given, long nanos) {
    tokens.computeIfPresent(actor, (key, last) -> new Last(last.token(), given));
    if (isLost) {
      reportedSince.putIfAbsent(keyOf(actor), nanos);
    }
  }

  private long keyOf(long actor) {
    return tokens.containsKey(actor) ? actor : FORGOTTEN;
  }
}
