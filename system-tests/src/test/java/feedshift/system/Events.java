package feedshift.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Events as JSON. Ids are never used twice, so tests that share a cluster do not meet. */
final class Events {
  static final long TIME = 1_700_000_000_000L;

  private static final AtomicLong IDS = new AtomicLong(1L << 60);

  private Events() {}

  static long newId() {
    return IDS.incrementAndGet();
  }

  static ObjectNode event(String type, long actor) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("id", newId())
        .put("actor", actor)
        .put("time", TIME)
        .put("type", type);
  }

  static ObjectNode checkin(long actor) {
    return event("checkin", actor).put("restaurant", newId());
  }

  static ObjectNode review(long actor, String text) {
    return event("review", actor).put("restaurant", newId()).put("rating", 5).put("text", text);
  }

  static ObjectNode follow(long actor, long user) {
    return event("follow", actor).put("user", user);
  }

  /** A like, unlike, edit or delete. */
  static ObjectNode about(JsonNode post, String type, long actor) {
    ObjectNode event = event(type, actor);
    event.putObject("post").put("author", post.path("actor").asLong()).put("id", id(post));
    return event;
  }

  static long id(JsonNode event) {
    return event.path("id").asLong();
  }

  static String pathOf(JsonNode post) {
    return "/v1/users/" + post.path("actor").asLong() + "/posts/" + id(post);
  }

  static String lines(List<? extends JsonNode> events) {
    return events.stream().map(event -> event + "\n").collect(Collectors.joining());
  }

  static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text);
  }

  static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
