package feedshift.consensus.replica;

import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.Position;
import feedshift.consensus.wire.RaftApi.Append;
import feedshift.consensus.wire.RaftApi.Message;
import feedshift.consensus.wire.RaftApi.Response;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raft's messages on their way from the network threads to a replica's loop. A leader sends appends
 * without waiting for their answers, so those that queue here are joined, and share one sync. Safe
 * on any thread.
 */
public final class Mailbox {
  /** A message, and the call that awaits its answer, if it came as one. */
  public record Letter(int from, Message message, @Nullable CompletableFuture<Response> call) {
    /** Ends a call that has had no answer. */
    public void close() {
      if (call != null) {
        call.complete(Response.NONE);
      }
    }
  }

  private final ArrayDeque<Letter> letters = new ArrayDeque<>();

  /** Returns true if the mailbox has one letter more, and false if it joined the last one. */
  public synchronized boolean add(Letter letter) {
    Letter last = letters.peekLast();
    if (last != null
        && last.from() == letter.from()
        && last.message() instanceof Append first
        && letter.message() instanceof Append second
        && continues(first, second)) {
      letters.removeLast().close();
      letters.add(new Letter(letter.from(), join(first, second), letter.call()));
      return false;
    }
    letters.add(letter);
    return true;
  }

  public synchronized Letter take() {
    return letters.remove();
  }

  private static boolean continues(Append first, Append second) {
    Position end = first.previous();
    if (!first.entries().isEmpty()) {
      end = new Position(first.entries().getLast().term(), first.entries().getLast().index());
    }
    return first.term() == second.term() && end.equals(second.previous());
  }

  private static Append join(Append first, Append second) {
    List<Entry> entries =
        Stream.concat(first.entries().stream(), second.entries().stream()).toList();
    return new Append(
        first.term(),
        first.previous(),
        Math.max(first.committed(), second.committed()),
        Math.max(first.flow(), second.flow()),
        entries,
        second.unheardMillis());
  }
}
