package feedshift.control.move;

import feedshift.core.api.ControlApi.GatewayFile;
import feedshift.core.config.Layout;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which row stores each gateway finds in its cluster file. It can read from no other. */
public final class GatewayFiles {
  /** A gateway that has been silent for this long must not hold up a cutover. */
  private static final long GONE_MILLIS = 10_000;

  private record Heard(int newestRowStore, long at) {}

  private final Map<String, Heard> gateways = new TreeMap<>();

  public void heard(@Nullable GatewayFile file, long now) {
    if (file != null) {
      gateways.put(file.gateway(), new Heard(file.newestRowStore(), now));
    }
  }

  /** The names of the running gateways whose file lacks a row store, or empty. */
  public String lacking(int rowStore, Layout layout, long now) {
    gateways.values().removeIf(heard -> now - heard.at() > GONE_MILLIS + layout.slackMillis());
    return gateways.entrySet().stream()
        .filter(each -> each.getValue().newestRowStore() < rowStore)
        .map(Map.Entry::getKey)
        .collect(Collectors.joining(", "));
  }
}
