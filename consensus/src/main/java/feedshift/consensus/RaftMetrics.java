package feedshift.consensus;

import feedshift.runtime.Host;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/** The state of a node's replicas, read when it is scraped. Group -1 is control. */
final class RaftMetrics {
  private RaftMetrics() {}

  static void register(Host host, Map<Integer, Replica> replicas) {
    gauge(
        host,
        replicas,
        "current",
        "1 if this replica has rejoined, its storage works, and it is in touch with a leader",
        replica -> replica.isInTouch() ? 1 : 0);
    gauge(
        host,
        replicas,
        "leading",
        "1 if this replica leads",
        replica -> replica.leader() == host.node() ? 1 : 0);
    gauge(
        host,
        replicas,
        "committed_index",
        "The last entry that this replica has delivered",
        Replica::committedIndex);
    gauge(
        host,
        replicas,
        "local_bytes",
        "The size of the segments on this node's disk",
        Replica::localBytes);
    gauge(
        host,
        replicas,
        "first_local_index",
        "Entries before this one are archived or deleted",
        Replica::firstLocalIndex);
  }

  /** Takes the nanoseconds of each sync. */
  static LongConsumer syncTimes(Host host) {
    Histogram seconds =
        Histogram.builder()
            .name("feedshift_raft_sync_seconds")
            .help("Time to make new entries durable on this node's disk")
            .classicOnly()
            .withoutExemplars()
            .classicUpperBounds(.00025, .0005, .001, .002, .004, .008, .015, .03, .1, .5)
            .register(host.metrics());
    return nanos -> seconds.observe(nanos / 1e9);
  }

  private static void gauge(
      Host host,
      Map<Integer, Replica> replicas,
      String name,
      String help,
      ToLongFunction<Replica> value) {
    GaugeWithCallback.builder()
        .name("feedshift_raft_" + name)
        .help(help)
        .labelNames("group")
        .callback(out ->
            replicas.forEach((group, replica) ->
                out.call((double) value.applyAsLong(replica), group.toString())))
        .register(host.metrics());
  }
}
