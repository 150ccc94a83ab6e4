package feedshift.control.placement;

import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.placement.ZoneRisk;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts the {@link ZoneRisk}s of a data center at each scrape of control's leader. */
public final class ZoneGauge {
  private final Layout layout;
  private final Dc dc;
  private volatile @Nullable Status status;

  public ZoneGauge(PrometheusRegistry registry, Layout layout, Dc dc) {
    this.layout = layout;
    this.dc = dc;
    GaugeWithCallback.builder()
        .name("feedshift_control_zone_risks")
        .help("Reasons why the data center would not survive the loss of a named zone")
        .callback(out -> out.call(count()))
        .register(registry);
  }

  /** Takes the leader's latest status, or null on a replica that does not lead. */
  public void follow(@Nullable Status latest) {
    status = latest;
  }

  private int count() {
    Status latest = status;
    if (latest == null) {
      return 0;
    }
    Stream<ShardStatus> ofSource =
        Stream.ofNullable(latest.reshard())
            .flatMap(reshard -> reshard.sourceShards().stream())
            .filter(shard -> shard.holders().length > 0);
    List<int[]> copies =
        Stream.concat(latest.shards().stream(), ofSource).map(ShardStatus::rows).toList();
    return ZoneRisk.in(layout, dc, copies).size();
  }
}
