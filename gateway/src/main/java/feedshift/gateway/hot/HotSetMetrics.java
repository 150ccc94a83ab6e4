package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import org.jspecify.annotations.Nullable;

/** A hot set's figures. Thread-safe. */
final class HotSetMetrics {
  private static final String PREFIX = "feedshift_gateway_hot_set_";

  final CounterDataPoint hits;
  final CounterDataPoint misses;
  final CounterDataPoint lateReads;
  final CounterDataPoint matches;
  final CounterDataPoint mismatches;

  private final Counter emptied;
  private final Gauge items;
  private final Gauge bytes;
  private final Gauge cutsBehind;
  private final Gauge hasAllKeys;

  HotSetMetrics(PrometheusRegistry registry, long budget) {
    Counter keys = counter(registry, "keys", "Keys that reads looked up", "outcome");
    hits = keys.labelValues("hit");
    misses = keys.labelValues("miss");
    lateReads = counter(registry, "lacked_cuts", "Reads at a cut that it did not have");
    Counter checks = counter(registry, "checks", "Values compared with a store's", "outcome");
    matches = checks.labelValues("match");
    mismatches = checks.labelValues("mismatch");
    emptied = counter(registry, "emptied", "Times that it was emptied", "reason");
    items = gauge(registry, "items", "The posts, users and restaurants that it holds");
    bytes = gauge(registry, "bytes", "The memory that it has taken, beside the heap");
    cutsBehind = gauge(registry, "cuts_behind", "Cuts that it has yet to apply");
    hasAllKeys = gauge(registry, "has_all_keys", "1 if it knows which keys no event has named");
    gauge(registry, "limit_bytes", "The most memory that it may take").set((double) budget);
  }

  void emptied(String reason) {
    emptied.labelValues(reason).inc();
  }

  void show(Contents contents, @Nullable Cut newest, @Nullable Cut applied) {
    items.set((double) contents.table.items());
    bytes.set((double) contents.bytes());
    cutsBehind.set(
        newest == null || applied == null ? 0 : (double) (newest.number() - applied.number()));
    hasAllKeys.set(contents.hasAllKeys() ? 1 : 0);
  }

  private static Counter counter(
      PrometheusRegistry registry, String name, String help, String... labels) {
    return Counter.builder()
        .name(PREFIX + name + "_total")
        .help("Hot set: " + help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }

  private static Gauge gauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder()
        .name(PREFIX + name)
        .help("Hot set: " + help)
        .withoutExemplars()
        .register(registry);
  }
}
