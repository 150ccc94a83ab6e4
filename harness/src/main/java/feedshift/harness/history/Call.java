package feedshift.harness.history;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request for any gateway of one data center. The driver adds the token.
 *
 * @param dc 0 for east, 1 for west
 * @param body lines of JSON to POST, or empty for a GET
 * @param headers what to send besides the token
 * @param session the user whose session the call belongs to; a session's calls never overlap
 * @param isFinal whether it is made after every write was answered and has had time to spread
 * @param chain the chain of refreshes that the call begins or belongs to; its calls never overlap
 */
public record Call(
    int dc,
    String path,
    String body,
    Map<String, String> headers,
    @Nullable Long session,
    boolean isFinal,
    @Nullable Chain chain) {
  /**
   * A call's place in a chain of refreshes.
   *
   * @param keptAtMillis the Unix time at which the client took the call's {@code top}
   * @param hasCrossed whether the other data center gave an earlier page of the same refresh
   */
  public record Chain(long id, long keptAtMillis, boolean hasCrossed) {}

  public static final List<String> DATA_CENTERS = List.of("east", "west");
  public static final String STATUS_PATH = "/v1/admin/migration";
  public static final String EXPORT_PATH = "/v1/admin/export";
  static final String PAST_HOT_SETS = "gather=unbatched";
  static final String STREAM_PATH = "/v1/stream";
  static final String EVENT_STREAM = "text/event-stream";
  static final String SESSION_HEADER = "feedshift-session";

  public Call(
      int dc,
      String path,
      String body,
      Map<String, String> headers,
      @Nullable Long session,
      boolean isFinal) {
    this(dc, path, body, headers, session, isFinal, null);
  }

  public static Call get(int dc, String path) {
    return new Call(dc, path, "", Map.of(), null, false);
  }

  static Call post(int dc, String lines) {
    return new Call(
        dc, "/v1/events", lines, Map.of("content-type", "application/x-ndjson"), null, false);
  }

  public boolean isWrite() {
    return !body.isEmpty();
  }

  boolean isExport() {
    return path.startsWith(EXPORT_PATH);
  }

  boolean isStatus() {
    return path.startsWith(STATUS_PATH);
  }

  /** Such a page is gathered from the stores key by key, whatever a hot set holds. */
  boolean passesHotSets() {
    return path.contains(PAST_HOT_SETS);
  }

  public boolean isWatch() {
    return headers.containsValue(EVENT_STREAM);
  }

  boolean isForStream() {
    return path.startsWith(STREAM_PATH);
  }

  public boolean needsAdminToken() {
    return path.startsWith("/v1/admin") || isForStream() || passesHotSets();
  }

  Call inSession(long user, String token) {
    Map<String, String> all = new TreeMap<>(headers);
    if (!token.isEmpty()) {
      all.put(SESSION_HEADER, token);
    }
    return new Call(dc, path, body, all, user, isFinal);
  }

  Call inChain(Chain of) {
    return new Call(dc, path, body, headers, session, isFinal, of);
  }

  /** Whether it is a read that must include what the other data center may have shown or saved. */
  public boolean mayWaitForOtherSide() {
    return !isWrite() && (session != null || (chain != null && chain.hasCrossed()));
  }

  Call asFinal() {
    return new Call(dc, path, body, headers, session, true);
  }
}
