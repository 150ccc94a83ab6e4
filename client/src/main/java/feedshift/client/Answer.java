package feedshift.client;

import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a gateway sent back. */
record Answer(int status, HttpHeaders headers, byte[] body) {
  static final JsonMapper JSON =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(tools.jackson.databind.cfg.DateTimeFeature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          .build();

  /** The refusal of an event that is not worth sending. */
  static Answer oversized(int bytes) {
    String detail =
        "event 0: it takes " + bytes + " bytes, but a text has at most 32 KiB and a url 4 KiB";
    return new Answer(
        413,
        HttpHeaders.of(Map.of(), (name, value) -> true),
        JSON.writeValueAsBytes(Map.of("detail", detail)));
  }

  <T> T as(Class<T> type) {
    try {
      return JSON.readValue(body, type);
    } catch (JacksonException e) {
      throw new FeedshiftException("the answer, with status " + status + ", is not Feedshift's", e);
    }
  }

  static <T> T convert(JsonNode part, Class<T> type) {
    try {
      return JSON.treeToValue(part, type);
    } catch (JacksonException e) {
      throw new FeedshiftException("the answer is not Feedshift's", e);
    }
  }

  /** The body of a 200; anything else is thrown. */
  <T> T expect(Class<T> type) {
    if (status != 200) {
      throw refusal();
    }
    return as(type);
  }

  /** The outcome of a write, or its refusal thrown. Positions count from {@code first}. */
  Receipt receipt(int first) {
    if (status != 200 && status != 409) {
      RefusedException refusal = refusal();
      if (status == 400 && refusal.field().equals("type")) {
        refusal = refusal.ofOlderGateway();
      }
      // A 413 is final only for a request of one event.
      int position = status == 413 ? 0 : refusal.position();
      throw position < 0 ? refusal : refusal.at(first + position);
    }
    JsonNode counts = as(JsonNode.class);
    if (!counts.has("saved")) {
      throw new FeedshiftException("the answer to a write is not Feedshift's", null);
    }
    return new Receipt(
        counts.path("saved").asInt(),
        counts.path("duplicates").asInt(),
        counts.path("conflicts").valueStream().map(position -> first + position.asInt()).toList());
  }

  /** How many events a write had saved when it was told to come again. */
  int savedAnyway() {
    return problem().path("saved").asInt(0);
  }

  RefusedException refusal() {
    JsonNode problem = problem();
    int position = problem.path("position").asInt(-1);
    return new RefusedException(
        status,
        problem.path("detail").asString("status " + status),
        position,
        problem.path("field").asString(""),
        problem
            .path("also")
            .valueStream()
            .mapToInt(later -> later.asInt(-1) - position)
            .filter(distance -> distance > 0)
            .toArray());
  }

  /** A proxy's 404, or that for a wrong path, says nothing about the post. */
  boolean saysPostIsAbsent() {
    return (status == 404 || status == 410 || status == 451)
        && headers.firstValue(Transport.SESSION_HEADER).isPresent()
        && !problem().path("detail").asString("").equals("there is no such path");
  }

  /** Whether another try would get the same. A view that is off, or being built, gives 501. */
  boolean isFinal() {
    return (status < 500 && status != 408 && status != 429) || status == 501;
  }

  /** A proxy's refusal does not, and neither does that of a token, which may be in rotation. */
  boolean holdsForEveryGateway() {
    boolean isFromGateway = headers.firstValue(Transport.SESSION_HEADER).isPresent();
    return status == 200 || (isFinal() && isFromGateway && status != 401 && status != 403);
  }

  /** Whether the gateway has refused only this call, and serves others. */
  boolean isFromReadyGateway() {
    return headers.firstValue("Feedshift-Ready").isPresent();
  }

  /** Whether some event of a write is so old that the log must ask its archive, which is down. */
  boolean needsArchive() {
    return (status == 503 || status == 429)
        && problem().path("detail").asString("").contains("(needs_archive)");
  }

  Duration retryAfter() {
    return seconds("Retry-After", "\\d{1,4}");
  }

  Duration behind() {
    return seconds("Feedshift-Behind", "\\d{1,18}");
  }

  private Duration seconds(String header, String form) {
    return Duration.ofSeconds(
        headers
            .firstValue(header)
            .filter(value -> value.matches(form))
            .map(Long::parseLong)
            .orElse(0L));
  }

  private JsonNode problem() {
    try {
      return JSON.readTree(body);
    } catch (JacksonException e) {
      return JSON.missingNode(); // a proxy's error page
    }
  }
}
