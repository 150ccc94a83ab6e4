package feedshift.log;

import static feedshift.log.partition.LogMetrics.PREFIX;

import feedshift.core.config.Dc;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;

/** Publishes the state of a node's replicas, by partition. */
final class ReplicaGauges {
  private ReplicaGauges() {}

  static void register(PrometheusRegistry registry, Map<Integer, Replica> replicas) {
    GaugeWithCallback.builder()
        .name(PREFIX + "position")
        .help("Committed events in a stream")
        .labelNames("partition", "home")
        .callback(out ->
            replicas.forEach((partition, replica) -> {
              for (Dc home : Dc.values()) {
                out.call(
                    (double) replica.committedPoint().place().position(home),
                    partition.toString(),
                    home.toString());
              }
            }))
        .register(registry);
    GaugeWithCallback.builder()
        .name(PREFIX + "local_bytes")
        .help("What a replica keeps on this node's disk")
        .labelNames("partition")
        .callback(out ->
            replicas.forEach((partition, replica) ->
                out.call((double) replica.localBytes(), partition.toString())))
        .register(registry);
    GaugeWithCallback.builder()
        .name(PREFIX + "leading")
        .help("1 if this node leads the partition")
        .labelNames("partition")
        .callback(out ->
            replicas.forEach((partition, replica) ->
                out.call(replica.isLeading() ? 1 : 0, partition.toString())))
        .register(registry);
  }
}
