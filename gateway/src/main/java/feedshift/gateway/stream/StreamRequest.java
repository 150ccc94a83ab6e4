package feedshift.gateway.stream;

import feedshift.core.api.StreamApi.Filter;
import feedshift.core.event.EventType;
import feedshift.gateway.http.Decimals;
import feedshift.gateway.http.Problem;
import feedshift.gateway.query.Parameters;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;

/** The query string of {@code GET /v1/stream}. */
record StreamRequest(String after, Filter filter, int limit, Duration patience) {
  static final String START = "start";
  static final String NOW = "now";

  private static final int DEFAULT_LIMIT = 1000;
  private static final int MOST_EVENTS = 10_000;
  private static final int MOST_WAIT_SECONDS = 30;
  private static final int MOST_PARTS = 1024;

  /** Throws a {@link Problem} that names a bad parameter. */
  static StreamRequest of(Parameters parameters) {
    String after = Objects.requireNonNullElse(parameters.single("after"), START);
    if (after.isEmpty()) {
      throw Problem.invalid("after", "must be start, now or the position of an earlier answer");
    }
    long waitSeconds = parameters.integer("wait", 0, MOST_WAIT_SECONDS, 0);
    // Clients and proxies repeat a call that fails, and a later "now" would skip the wait's events.
    return new StreamRequest(
        after,
        filter(parameters),
        (int) parameters.integer("limit", 1, MOST_EVENTS, DEFAULT_LIMIT),
        Duration.ofSeconds(after.equals(NOW) ? 0 : waitSeconds));
  }

  private static Filter filter(Parameters parameters) {
    String text = parameters.single("part");
    long[] numbers =
        Arrays.stream((text == null ? "0/1" : text).split("/", -1))
            .mapToLong(Decimals::parse)
            .toArray();
    if (numbers.length != 2
        || numbers[0] < 0
        || numbers[0] >= numbers[1]
        || numbers[1] > MOST_PARTS) {
      throw Problem.invalid("part", "must be I/N, with I from 0 to N-1 and N up to " + MOST_PARTS);
    }
    long types =
        parameters.list("types").stream()
            .mapToLong(name -> Filter.bitOf(type(name)))
            .reduce((one, other) -> one | other)
            .orElse(-1);
    return new Filter(types, (int) numbers[0], (int) numbers[1]);
  }

  private static EventType type(String name) {
    return Arrays.stream(EventType.values())
        .filter(type -> type.toString().equals(name))
        .findAny()
        .orElseThrow(() ->
            Problem.invalid("types", "must each be one of " + Arrays.toString(EventType.values())));
  }
}
