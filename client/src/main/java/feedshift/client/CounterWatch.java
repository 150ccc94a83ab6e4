package feedshift.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Counters that a gateway sends again whenever they change. If that gateway fails, the watch goes
 * on at another. One thread may call {@link #next}, and any may close it.
 */
public final class CounterWatch implements AutoCloseable {
  /** A gateway sends a heartbeat every 15 seconds. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(25);

  private static final int LONGEST_PAUSE_MILLIS = 500;

  private final Transport transport;
  private final String path;
  private String session;
  private Duration behind = Duration.ZERO;
  private volatile @Nullable OpenLines lines;
  private volatile boolean isClosed;

  CounterWatch(Transport transport, String path, String session) {
    this.transport = transport;
    this.path = path;
    this.session = session;
  }

  /** The present counters at first, and then those after the next change. Empty once closed. */
  public Optional<Counters> next() throws InterruptedException {
    while (!isClosed) {
      OpenLines open = lines;
      if (open == null) {
        open();
        continue;
      }
      Optional<Counters> counters = readEvent(open);
      if (counters.isPresent()) {
        return counters;
      }
      drop();
      // All of a failed gateway's watchers would otherwise return at the same moment.
      Thread.sleep(isClosed ? 0 : ThreadLocalRandom.current().nextInt(LONGEST_PAUSE_MILLIS));
    }
    drop();
    return Optional.empty();
  }

  /** As {@link Session#behind}, for the last counters. */
  public Duration behind() {
    return behind;
  }

  @Override
  public void close() {
    isClosed = true;
    drop();
  }

  private void open() {
    Answer answer = transport.open(path, session, this::newLines);
    if (answer.status() != 200) {
      drop();
      throw answer.refusal();
    }
  }

  private OpenLines newLines() {
    drop();
    OpenLines open = new OpenLines();
    lines = open;
    return open;
  }

  private void drop() {
    OpenLines open = lines;
    lines = null;
    if (open != null) {
      open.close();
    }
  }

  /** An event counts only with the blank line after it, since an answer may break off anywhere. */
  private Optional<Counters> readEvent(OpenLines open) throws InterruptedException {
    String data = "";
    String id = session;
    while (true) {
      String line = open.next(LONGEST_SILENCE).orElse(null);
      if (line == null) {
        return Optional.empty();
      } else if (line.startsWith("data: ")) {
        data = line.substring("data: ".length());
      } else if (line.startsWith("id: ")) {
        id = line.substring("id: ".length());
      } else if (line.isEmpty() && !data.isEmpty()) {
        JsonNode json = Answer.JSON.readTree(data);
        session = id;
        behind = Duration.ofSeconds(json.path("behind").asLong(0));
        return Optional.of(Answer.JSON.treeToValue(json, Counters.class));
      }
    }
  }
}
