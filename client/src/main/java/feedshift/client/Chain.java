package feedshift.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A batcher's writes in one data center. Each of its tokens includes the ones before it. */
final class Chain {
  static final int MOST_ACTORS = 100_000;

  /** Only a read ends a loss, and another process may make that read unseen. */
  private static final long REPEAT_LOSS_NANOS = Duration.ofMinutes(1).toNanos();

  /** Stands for every actor that has been forgotten. No real actor is negative. */
  private static final long FORGOTTEN = -1;

  /** An actor's latest token that reports a loss, and the time of their first. */
  private record Report(String token, long sinceNanos) {}

  /** Each actor's last token, the oldest first. */
  private final Map<Long, String> tokens = new LinkedHashMap<>();

  private final Map<Long, Report> reports = new HashMap<>();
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

  void add(long actor, String token) {
    head = token;
    tokens.remove(actor);
    tokens.put(actor, token);
    if (tokens.size() > MOST_ACTORS) {
      Iterator<String> oldest = tokens.values().iterator();
      ofForgotten = oldest.next();
      oldest.remove();
    }
  }

  /** A token that includes the actor's writes, or null if there are none left to vouch for. */
  @Nullable String tokenOf(long actor, Predicate<String> wasRefused, long nanos) {
    Report report = reports.get(keyOf(actor));
    if (report != null
        && (wasRefused.test(report.token()) || nanos - report.sinceNanos() > REPEAT_LOSS_NANOS)) {
      return null;
    }
    return tokens.getOrDefault(actor, ofForgotten);
  }

  /** Notes that the actor was given a token which includes that of {@link #tokenOf}. */
  void handedOut(long actor, String token, long nanos) {
    if (isLost) {
      long key = keyOf(actor);
      // One user's read must not end the reports for all the forgotten ones.
      reports.merge(
          key,
          new Report(key == FORGOTTEN ? "" : token, nanos),
          (first, next) -> new Report(next.token(), first.sinceNanos()));
    }
  }

  private long keyOf(long actor) {
    return tokens.containsKey(actor) ? actor : FORGOTTEN;
  }
}
