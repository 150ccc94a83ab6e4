package feedshift.harness.history;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP response. Header names are kept in lower case, and status 0 means no answer. */
public record Reply(int status, Map<String, String> headers, String body) {
  public Reply {
    Map<String, String> lowered = new TreeMap<>();
    headers.forEach((name, value) -> lowered.put(name.toLowerCase(Locale.ROOT), value));
    headers = lowered;
  }

  public static Reply none(String why) {
    return new Reply(0, Map.of(), why);
  }

  /** Whether the outcome is unknown, so that a write has to be sent again. */
  public boolean isUnknown() {
    return status == 0 || status == 429 || status == 503;
  }

  /** Whether the answer admits that it may lack the other data center's events. */
  boolean isBehind() {
    return headers.containsKey("feedshift-behind");
  }

  long secondsBehind() {
    return Long.parseLong(header("feedshift-behind"));
  }

  String header(String name) {
    return headers.getOrDefault(name, "");
  }

  JsonNode json() {
    return JsonMapper.shared().readTree(body);
  }

  String summary() {
    return "status "
        + status
        + " "
        + body.substring(0, Math.min(200, body.length())).replaceAll("\\p{Cntrl}", " ");
  }
}
