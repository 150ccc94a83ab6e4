package feedshift.harness;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/** An HTTP response, or the lack of one. The body is the first {@code length} bytes. */
record Answer(int status, HttpHeaders headers, byte[] body, int length) {
  static final int BROKEN = 0;
  static final int TIMED_OUT = 1;

  static final String STAND_IN = "Feedshift-Stand-In";

  /** What served a page. */
  record Source(String store, int shard, int epoch) {}

  static Answer none(int status, String why) {
    byte[] body = why.getBytes(StandardCharsets.UTF_8);
    return new Answer(status, EmptyHttpHeaders.INSTANCE, body, body.length);
  }

  boolean isOk() {
    return status / 100 == 2;
  }

  /** Whether the answer says that it may lack events that are over 3 seconds old. */
  boolean isBehind() {
    return headers.contains("Feedshift-Behind");
  }

  boolean isRefusal() {
    return status == 429 || status == 503;
  }

  /** Whether the outcome is unknown, so that the request may be sent again. */
  boolean isUnknown() {
    return status <= TIMED_OUT || isRefusal();
  }

  Answer copy() {
    return new Answer(status, headers, Arrays.copyOf(body, length), length);
  }

  /** This answer, if it is a success. */
  Answer ok() {
    if (!isOk()) {
      throw new WrongAnswer("status", toString());
    }
    return this;
  }

  /** Checks that a write's answer accounts for each of its events. */
  void checkSaved(int events) {
    JsonNode counts = ok().json();
    if (counts.path("saved").asInt(0) + counts.path("duplicates").asInt(0) != events) {
      throw new WrongAnswer("acknowledgement", counts + " for " + events + " events");
    }
  }

  Source source() {
    String store = headers.get("Feedshift-Store");
    Integer shard = headers.getInt("Feedshift-Shard");
    Integer epoch = headers.getInt("Feedshift-Epoch");
    if (shard == null || epoch == null || !("list".equals(store) || "row".equals(store))) {
      throw new WrongAnswer("headers", "store " + store + ", shard " + shard + ", epoch " + epoch);
    }
    String standIn = headers.get(STAND_IN);
    if (standIn != null && !standIn.equals(store.equals("list") ? "row" : "list")) {
      throw new WrongAnswer("headers", standIn + " stood in for the " + store + " store");
    }
    return new Source(store, shard, epoch);
  }

  JsonParser parser() {
    return Json.MAPPER.createParser(body, 0, length);
  }

  JsonNode json() {
    return Json.MAPPER.readTree(body, 0, length);
  }

  @Override
  public String toString() {
    String text = new String(body, 0, Math.min(length, 300), StandardCharsets.UTF_8);
    return (status <= TIMED_OUT ? "no answer" : "status " + status)
        + ": "
        + text.replaceAll("\\p{Cntrl}", " ");
  }
}
