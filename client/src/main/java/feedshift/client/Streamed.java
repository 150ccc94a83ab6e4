package feedshift.client;

import java.util.ArrayList;
import java.util.List;

/**
 * The sessions of the stream's latest pages. The client's reads send them too, so that a job can
 * read a post that it has heard of in the other data center. Thread-safe.
 */
final class Streamed {
  /** Of pages whose calls overlapped, only so many of each data center are kept. */
  private static final int MOST_PER_SIDE = 3;

  private record Page(String side, String session, long arrivedNanos) {}

  private volatile List<Page> pages = List.of();

  /** A page includes all that its data center had shown before its call began. */
  synchronized void note(Answer answer, long beganNanos) {
    String session = answer.headers().firstValue(Transport.SESSION_HEADER).orElse("");
    if (answer.status() != 200 || session.isEmpty()) {
      return;
    }
    String side = answer.headers().firstValue("Feedshift-Dc").orElse("");
    List<Page> kept = new ArrayList<>(pages);
    kept.removeIf(page -> page.side.equals(side) && page.arrivedNanos - beganNanos < 0);
    List<Page> ofSide = kept.stream().filter(page -> page.side.equals(side)).toList();
    if (ofSide.size() == MOST_PER_SIDE) {
      kept.remove(ofSide.get(0));
    }
    kept.add(new Page(side, session, System.nanoTime()));
    pages = List.copyOf(kept);
  }

  /** A session's token with the pages' sessions joined to it. */
  String joinedTo(String token) {
    for (Page page : pages) {
      token = token.isEmpty() ? page.session : token + "." + page.session;
    }
    return token;
  }

  /** Their events may be the lost ones, of which one read has now told. */
  synchronized void forget() {
    pages = List.of();
  }
}
