package feedshift.peers;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Reads active users' first pages, and compares every one with the right answer. */
final class Readers {
  private static final int MOST_READERS = 100_000;

  private final long[] users;
  private final Page[] expected;
  private final LongAdder checked = new LongAdder();
  private final LongAdder wrong = new LongAdder();
  private final AtomicLong turn = new AtomicLong();

  Readers(Dataset data) {
    expected = data.firstPages(Math.min(MOST_READERS, data.history.actives()));
    users = IntStream.range(0, expected.length).mapToLong(data.history::userId).toArray();
  }

  /** Keeps each client busy for a time, and gives how many pages they read. */
  long read(List<? extends PageReader> clients, Duration time) {
    long before = checked.sum();
    long end = System.nanoTime() + time.toNanos();
    Tasks.run(
        clients.size(),
        clients.size(),
        client -> {
          do {
            check(clients.get(client), (int) (turn.getAndIncrement() % users.length));
          } while (System.nanoTime() - end < 0);
        });
    return checked.sum() - before;
  }

  /** Checks every reader's page, which also fills the store's caches, and gives how many. */
  long readAllOnce(Engine client) {
    IntStream.range(0, users.length).parallel().forEach(reader -> check(client, reader));
    return users.length;
  }

  private void check(PageReader client, int reader) {
    wrong.add(client.isRight(users[reader], expected[reader]) ? 0 : 1);
    checked.increment();
  }

  long checked() {
    return checked.sum();
  }

  long wrong() {
    return wrong.sum();
  }
}
