package feedshift.client;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The latest tokens with which a read was told of a loss. Each refusal counts for one reader, whom
 * the app names. Until it does, the reader is only presumed. Thread-safe.
 */
final class RefusedTokens {
  /** In the place of a viewer. No real one is negative. */
  static final long ANYONE = -1;

  static final String HISTORY_HEADER = "Feedshift-History";

  private static final int MOST = 20_000;

  private record Read(String token, long reader) {}

  /** When a token was last refused, and its refused reads whose reader the app has not named. */
  private record Refusal(Moment moment, Set<Read> presumed) {}

  /**
   * When a gateway told of a loss.
   *
   * @param number its place among this client's answers, or {@link #ELSEWHERE}
   * @param history what it called the cluster's history, which each restore changes. It is empty if
   *     a proxy drops the header, and null if the app has not passed it on
   */
  record Moment(long number, @Nullable String history) {
    /** The number of an answer to another process, which may have come at any time. */
    static final long ELSEWHERE = 0;

    /** A read that was refused before a further restore has not told of what that one lost. */
    boolean covers(Moment found) {
      boolean lacksHeader = "".equals(history) || "".equals(found.history);
      return number > found.number
          || Objects.equals(history, found.history)
          || (lacksHeader && number != ELSEWHERE);
    }
  }

  final Origins origins = new Origins();

  private final Map<HeldToken, Refusal> refusals = new LinkedHashMap<>();
  private final Map<Read, Moment> heard = new LinkedHashMap<>();
  private long moments;

  synchronized Moment now(Answer answer) {
    return new Moment(++moments, historyIn(answer));
  }

  static String historyIn(Answer answer) {
    return answer.headers().firstValue(HISTORY_HEADER).orElse("");
  }

  synchronized void add(HeldToken token, long viewer, Answer answer) {
    Refusal refusal = refuse(token, answer);
    book(token, viewer, refusal.moment()).forEach(refusal.presumed()::remove);
  }

  /**
   * For a read with no viewer, whose owner is {@link #ANYONE} unless it is of a home feed. With
   * another's token, either of the two may have read it.
   */
  synchronized void presume(HeldToken token, long owner, Answer answer) {
    Refusal refusal = refuse(token, answer);
    if (owner == ANYONE || owner == token.holder()) {
      refusal.presumed().addAll(book(token, owner, refusal.moment()));
    }
  }

  /**
   * The app's word replaces what was presumed.
   *
   * @param history that of the reader's own 409, or null if the app has named only the token
   */
  synchronized void name(HeldToken token, long reader, @Nullable String history) {
    Refusal known = refusals.get(token);
    if (known != null) {
      known.presumed().forEach(heard::remove);
      known.presumed().clear();
    }
    if (known != null && (history == null || history.equals(known.moment().history()))) {
      book(token, reader, known.moment());
    } else if (origins.isNeeded()) {
      book(token, reader, new Moment(Moment.ELSEWHERE, history));
    }
  }

  private Refusal refuse(HeldToken token, Answer answer) {
    Refusal last = refusals.get(token);
    Refusal refusal = new Refusal(now(answer), last == null ? new HashSet<>() : last.presumed());
    Recent.touch(refusals, token, refusal, MOST);
    return refusal;
  }

  private List<Read> book(HeldToken token, long reader, Moment moment) {
    // A renewed token may have been passed on, so it does not show who read.
    String origin = reader == ANYONE ? token.text() : origins.of(token);
    List<Read> reads = List.of(new Read(token.text(), reader), new Read(origin, reader));
    reads.forEach(read -> Recent.touch(heard, read, moment, MOST));
    return reads;
  }

  /**
   * Whether such a read has told of all that was lost by that moment.
   *
   * @param found null if the token is itself from after that moment, so that any refusal is later
   */
  synchronized boolean covers(String token, long viewer, @Nullable Moment found) {
    Moment refused = heard.get(new Read(token, viewer));
    return refused != null && (found == null || refused.covers(found));
  }
}
