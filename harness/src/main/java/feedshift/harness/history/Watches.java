package feedshift.harness.history;

import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A seeded watcher of counters, who opens one answer after another in either data center. Each
 * server-sent event enters the history as an ordinary read of one session.
 */
public final class Watches {
  /** After so many events the client is to close its answer. */
  public static final int EVENTS_PER_ANSWER = 5;

  /** No user has this id. */
  private static final long SESSION = -1;

  private static final Pattern EVENT = Pattern.compile("id: (.*)\ndata: (.*)\n\n");

  private final SplittableRandom random;
  private String token = "";

  public Watches(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Takes a path from {@link Traffic#watchedPath}. */
  public Call open(String path) {
    return new Call(random.nextInt(2), path, "", Map.of("accept", Call.EVENT_STREAM), null, false)
        .inSession(SESSION, token);
  }

  /** The read that a server-sent event stands for. A heartbeat stands for none. */
  public static Optional<Reply> readIn(String event) {
    Matcher parts = EVENT.matcher(event);
    if (!parts.matches()) {
      return Optional.empty();
    }
    Map<String, String> headers = new TreeMap<>(Map.of(Call.SESSION_HEADER, parts.group(1)));
    JsonNode behind = JsonMapper.shared().readTree(parts.group(2)).get("behind");
    if (behind != null) {
      headers.put("feedshift-behind", behind.asString());
    }
    return Optional.of(new Reply(200, headers, parts.group(2)));
  }

  /** Takes each event, and each refusal. */
  public void answered(Exchange exchange) {
    token = exchange.reply().headers().getOrDefault(Call.SESSION_HEADER, token);
  }
}
