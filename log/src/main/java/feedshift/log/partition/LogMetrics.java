package feedshift.log.partition;

import feedshift.core.api.LogApi.Outcome;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.DoubleSupplier;

/** The log role's metrics. */
public final class LogMetrics {
  public static final String PREFIX = "feedshift_log_";

  public final Counter twins;
  public final Counter crossConflicts;
  public final Counter derivedEvents;
  public final Counter failedPulls;
  public final Counter handOvers;
  public final Counter indexRebuilds;
  public final Counter coldLookups;
  private final PrometheusRegistry registry;
  private final CounterDataPoint[] byOutcome;

  public LogMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    twins =
        counter(
            "twins",
            "Repeats of mirrored events that were saved again, as they were not yet visible");
    crossConflicts =
        counter(
            "cross_dc_conflicts",
            "Identities that both data centers accepted with different content");
    derivedEvents =
        counter(
            "derived_events", "Events that were turned into changes; shared answers count once");
    failedPulls = counter("mirror_failures", "Pulls from the other data center that got no answer");
    handOvers =
        counter("hand_overs", "Times that a leader gave way because it could not do its job");
    indexRebuilds = counter("index_rebuilds", "Identity indexes that were found damaged");
    coldLookups = counter("cold_lookups", "Appends that were looked up among the old identities");
    Counter events = counter("events", "Events that were sent to this node as leader", "outcome");
    byOutcome =
        Arrays.stream(Outcome.values())
            .map(outcome -> events.labelValues(outcome.name().toLowerCase(Locale.ROOT)))
            .toArray(CounterDataPoint[]::new);
  }

  public void answered(byte[] outcomes) {
    long[] counts = new long[byOutcome.length];
    for (byte outcome : outcomes) {
      counts[outcome]++;
    }
    for (int i = 0; i < counts.length; i++) {
      byOutcome[i].inc(counts[i]);
    }
  }

  public void watchDisk(DoubleSupplier secondsLeft) {
    GaugeWithCallback.builder()
        .name(PREFIX + "disk_left_seconds")
        .help("How long until this node refuses writes, if its log grows as in the last hour")
        .callback(out -> out.call(secondsLeft.getAsDouble()))
        .register(registry);
  }

  private Counter counter(String name, String help, String... labels) {
    return Counter.builder()
        .name(PREFIX + name + "_total")
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }
}
