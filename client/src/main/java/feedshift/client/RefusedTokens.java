package feedshift.client;

import java.util.LinkedHashMap;
import java.util.Map;

/** The latest tokens with which a read was told of a loss, and whose it was. Thread-safe. */
final class RefusedTokens {
  /** In the place of a viewer. No real one is negative. */
  static final long ANYONE = -1;

  static final String HISTORY_HEADER = "Feedshift-History";

  private static final int MOST = 20_000;

  private record Refusal(String token, long viewer) {}

  /**
   * When a gateway told of a loss.
   *
   * @param history what it called the cluster's history, which each restore changes. May be empty
   */
  record Moment(long number, String history) {
    /** A read that was refused before a further restore has not told of what that one lost. */
    boolean covers(Moment found) {
      return number > found.number
          || history.isEmpty()
          || found.history.isEmpty()
          || history.equals(found.history);
    }
  }

  private final Map<Refusal, Moment> refusals = new LinkedHashMap<>();
  private long moments;

  synchronized Moment now(Answer answer) {
    return new Moment(++moments, answer.headers().firstValue(HISTORY_HEADER).orElse(""));
  }

  synchronized void add(String token, long viewer, Answer answer) {
    add(token, viewer, now(answer));
  }

  /** For a read whose viewer only the app knows. It may have been in another process. */
  synchronized void add(String token, long viewer) {
    Moment known = refusals.get(new Refusal(token, ANYONE));
    add(token, viewer, known == null ? new Moment(++moments, "") : known);
  }

  private void add(String token, long viewer, Moment moment) {
    refusals.put(new Refusal(token, viewer), moment);
    refusals.put(new Refusal(token, ANYONE), moment);
    while (refusals.size() > MOST) {
      refusals.remove(refusals.keySet().iterator().next());
    }
  }

  /** Whether such a read has told of all that was lost by that moment. */
  synchronized boolean covers(String token, long viewer, Moment found) {
    Moment refused = refusals.get(new Refusal(token, viewer));
    return refused != null && refused.covers(found);
  }
}
