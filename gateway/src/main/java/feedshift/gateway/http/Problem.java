package feedshift.gateway.http;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Why a request fails, as an RFC 9457 document. An expected outcome, so it has no stack trace. */
public final class Problem extends RuntimeException {
  private final int status;
  private final String detail;
  private final int position;
  private final @Nullable String field;
  private final int line;
  private final int[] also;

  public Problem(int status, String detail) {
    this(status, detail, -1, null);
  }

  /** A problem with the event at a position, counted from 0, or with no event if that is -1. */
  public Problem(int status, String detail, int position, @Nullable String field) {
    this(status, detail, position, field, 0);
  }

  /** Also names a line of the body, counted from 1. */
  public Problem(int status, String detail, int position, @Nullable String field, int line) {
    this(status, detail, position, field, line, new int[0]);
  }

  private Problem(
      int status, String detail, int position, @Nullable String field, int line, int[] also) {
    super(detail, null, false, false);
    this.also = also;
    this.line = line;
    this.status = status;
    this.detail = detail;
    this.position = position;
    this.field = field;
  }

  public static Problem invalid(String field, String complaint) {
    return new Problem(400, field + " " + complaint, -1, field);
  }

  public static Problem bodyTooLarge() {
    return new Problem(413, "the body exceeds 8 MiB: send it in several requests");
  }

  public static Problem ownFault() {
    return new Problem(500, "the gateway failed: see its log");
  }

  public static Problem busy() {
    return new Problem(429, "too many writes are in flight: send the request again");
  }

  public int status() {
    return status;
  }

  /** Also names later events with the same fault, so that a caller can drop them all at once. */
  public Problem alsoAt(int[] positions) {
    return new Problem(status, detail, position, field, line, positions);
  }

  /** The same problem, as one with a field of some events. Their positions must ascend. */
  public Problem about(String field, int[] positions) {
    int[] later = Arrays.copyOfRange(positions, 1, positions.length);
    return new Problem(status, detail, positions[0], field, line, later);
  }

  public Problem withStatus(int other) {
    return new Problem(other, detail, position, field, line, also);
  }

  /** With another sentence at the end of its detail. */
  public Problem followedBy(String sentence) {
    return new Problem(status, detail + ". " + sentence, position, field, line, also);
  }

  public Response toResponse() {
    return toResponse(_ -> {});
  }

  public Response toResponse(Consumer<JsonOut> moreMembers) {
    JsonOut json = new JsonOut().beginObject();
    json.name("type").string("about:blank");
    json.name("title").string(HttpRules.status(status).reasonPhrase());
    json.name("status").number(status).name("detail").string(detail);
    if (position >= 0) {
      json.name("position").number(position);
    }
    if (line > 0) {
      json.name("line").number(line);
    }
    if (field != null) {
      json.name("field").string(field);
    }
    if (also.length > 0) {
      json.name("also").beginArray();
      Arrays.stream(also).forEach(json::number);
      json.endArray();
    }
    moreMembers.accept(json);
    Response response = Response.of(status, "application/problem+json", json.endObject().view());
    return switch (status) {
      case 401 -> response.with("WWW-Authenticate", "Bearer");
      case 429, 503 -> response.with("Retry-After", "1");
      default -> response;
    };
  }
}
