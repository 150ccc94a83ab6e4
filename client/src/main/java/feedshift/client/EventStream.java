package feedshift.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The saved events, read page by page from a position that the app keeps. Immutable. */
public final class EventStream {
  /** The position before the first event. */
  public static final String START = "start";

  /** The position after all events that are visible now. Its page is empty, and comes at once. */
  public static final String NOW = "now";

  /**
   * Some events, and the position after them.
   *
   * @param more whether further events may be there already
   */
  public record Page(List<SavedEvent> events, String position, boolean more) {}

  private final Transport transport;
  private final Map<String, String> parameters;

  EventStream(Transport transport, Map<String, String> parameters) {
    this.transport = transport;
    this.parameters = parameters;
  }

  /** Only the events of these types, such as {@code review}. */
  public EventStream types(String... types) {
    return with("types", String.join(",", types));
  }

  /** Only one share of the actors, counted from 0, so that several readers can share the work. */
  public EventStream part(int part, int parts) {
    return with("part", part + "/" + parts);
  }

  /** At most so many events in a page: 1,000 by default, and up to 10,000. */
  public EventStream pageSize(int limit) {
    return with("limit", Integer.toString(limit));
  }

  /** The events after a position. If there are none, it waits for one, for up to 30 seconds. */
  public Page after(String position, Duration wait) {
    long seconds = wait.plusSeconds(1).minusNanos(1).toSeconds();
    String query =
        with("after", position).with("wait", Long.toString(seconds)).parameters.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue(), UTF_8))
            .collect(Collectors.joining("&"));
    return transport.poll("/v1/stream?" + query, wait).expect(Page.class);
  }

  private EventStream with(String name, String value) {
    Map<String, String> all = new TreeMap<>(parameters);
    all.put(name, value);
    return new EventStream(transport, all);
  }
}
