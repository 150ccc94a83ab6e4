package feedshift.harness;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where the time of pages and writes went, as the gateways' Server-Timing headers tell. They are
 * added up by data center, second and band of latency, so that the slowest of any window can be
 * picked out later. Any thread may record.
 */
final class Reasons {
  /** The generator sent the request late. */
  private static final String GENERATOR = "generator";

  /** What no header covers: the network, a wait for a connection, and a gateway under 10 ms. */
  private static final String OUTSIDE = "outside";

  private static final Pattern STAGE = Pattern.compile("(\\w{1,32});dur=(\\d{1,9}(?:\\.\\d+)?)");
  private static final long SLOW_WRITE_NANOS = 10_000_000;
  private static final int BANDS_PER_DOUBLING = 8;
  private static final int FAILED_BAND = Integer.MAX_VALUE;

  record Key(boolean isWrite, int dc, int second, int band) {}

  /**
   * Some pages or writes, added up.
   *
   * @param ms the time of each stage
   * @param longest in how many of them each stage was the longest
   */
  record Sums(Key key, Map<String, Double> ms, Map<String, Long> longest) {
    Sums(Key key) {
      this(key, new TreeMap<>(), new TreeMap<>());
    }

    long count() {
      return longest.values().stream().mapToLong(count -> count).sum();
    }

    void add(Sums other) {
      other.ms.forEach((stage, time) -> ms.merge(stage, time, Double::sum));
      other.longest.forEach((stage, pages) -> longest.merge(stage, pages, Long::sum));
    }
  }

  private final Map<Key, Sums> sums = new HashMap<>();

  /** Takes a page's times in nanoseconds since the round began. */
  void record(int dc, long due, long sent, long finished, Answer answer) {
    record(false, dc, due, sent, finished, answer);
  }

  /** The same for a saved write. A quick one has no header to tell of. */
  void recordWrite(int dc, long due, long sent, long finished, Answer answer) {
    if (finished - due >= SLOW_WRITE_NANOS) {
      record(true, dc, due, sent, finished, answer);
    }
  }

  private void record(boolean isWrite, int dc, long due, long sent, long finished, Answer answer) {
    Map<String, Double> ms = stages(answer.headers().get("Server-Timing"));
    double explained = ms.values().stream().mapToDouble(time -> time).sum();
    ms.put(GENERATOR, (sent - due) / 1e6);
    ms.put(OUTSIDE, Math.max(0, (finished - sent) / 1e6 - explained));
    String longest =
        ms.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey();
    if (!isWrite) {
      feedshift.runtime.Lab.time("page", answer.isOk() ? finished - due : Long.MAX_VALUE);
      feedshift.runtime.Lab.time("late", sent - due);
      feedshift.runtime.Lab.time("inside", (long) (explained * 1e6));
      feedshift.runtime.Lab.time("outside", finished - sent - (long) (explained * 1e6));
      if (finished - due > 25_000_000) {
        feedshift.runtime.Lab.time("s_" + longest, 0);
      }
    }
    int band = answer.isOk() ? band((finished - due) / 1e6) : FAILED_BAND;
    add(new Sums(new Key(isWrite, dc, Measurements.second(due), band), ms, Map.of(longest, 1L)));
  }

  synchronized void add(Sums more) {
    sums.computeIfAbsent(more.key(), Sums::new).add(more);
  }

  /** For another load machine, once the traffic has stopped. */
  synchronized List<Sums> all() {
    return List.copyOf(sums.values());
  }

  /** Describes the pages of a window that took about its p99 or longer. */
  ObjectNode describe(Report.Window window) {
    return describe(false, window, "page_p99_ms", "slow_pages");
  }

  /** The same for its writes. */
  ObjectNode describeWrites(Report.Window window) {
    return describe(true, window, "ack_p99_ms", "slow_writes");
  }

  private synchronized ObjectNode describe(
      boolean isWrite, Report.Window window, String p99Key, String countKey) {
    int least =
        window.p99Ms() >= Measurements.FAILED_MS ? FAILED_BAND : band(window.p99Ms() / 1.01);
    Sums slow = new Sums(new Key(isWrite, window.dc(), window.from(), least));
    sums.forEach((key, some) -> {
      boolean inWindow = key.second() >= window.from() && key.second() < window.to();
      if (key.isWrite() == isWrite && key.dc() == window.dc() && inWindow && key.band() >= least) {
        slow.add(some);
      }
    });
    ObjectNode json = Json.MAPPER.createObjectNode();
    json.put("dc", Share.DC_NAMES.get(window.dc()));
    json.put("from_s", window.from()).put("to_s", window.to());
    json.put(p99Key, window.p99Ms()).put(countKey, slow.count());
    ObjectNode mean = json.putObject("mean_ms");
    slow.ms().entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(stage -> mean.put(stage.getKey(), Report.round(stage.getValue() / slow.count())));
    slow.longest().forEach(json.putObject("longest_stage")::put);
    return json;
  }

  /** The result of {@link #describe}, as a sentence. */
  static String sentence(ObjectNode window) {
    return "The worst window was seconds %d to %d in the %s, with a page p99 of %.1f ms. Its %d slowest pages spent, on average: %s"
        .formatted(
            window.path("from_s").asInt(),
            window.path("to_s").asInt(),
            window.path("dc").asString(),
            window.path("page_p99_ms").asDouble(),
            window.path("slow_pages").asLong(),
            window
                .path("mean_ms")
                .propertyStream()
                .map(stage -> "%s %.1f ms".formatted(stage.getKey(), stage.getValue().asDouble()))
                .collect(Collectors.joining(", ")));
  }

  private static Map<String, Double> stages(@Nullable String header) {
    Map<String, Double> ms = new HashMap<>();
    if (header != null) {
      for (Matcher stage = STAGE.matcher(header); stage.find(); ) {
        ms.merge(stage.group(1), Double.valueOf(stage.group(2)), Double::sum);
      }
    }
    return ms;
  }

  private static int band(double ms) {
    return (int) (BANDS_PER_DOUBLING * Math.log(Math.max(1, ms)) / Math.log(2));
  }
}
