package feedshift.control;

import static feedshift.control.Layouts.ROW_A;
import static feedshift.control.Layouts.ROW_B;
import static feedshift.control.Layouts.ROW_C;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Action;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.PlanApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a second move's plan says of the target's disks. */
class SecondMovePlanTest {
  private static final long GIB = 1L << 30;

  @Test
  void theTargetNeedsAtLeastTheSourcesBytesAndItsContentShardMoreThanAFeedShard() {
    Bench bench = new Bench();
    ClusterConfig first = bench.layout.config();
    List<Node> nodes = new ArrayList<>(first.nodes());
    List<String> names = List.of("row-16", "row-17", "row-18");
    names.forEach(name -> nodes.add(Node.unplaced(name, Dc.EAST, List.of(Role.ROW), 1, 1)));
    var store = new ClusterConfig.Reshard(new Sharding(21, 1), names);
    bench.layout.update(first.withNodes(nodes).withReshards(List.of(store)));
    List.of(16, 17, 18).forEach(bench::restart);
    List.of(ROW_A, ROW_B, ROW_C).forEach(node -> bench.store(node).copyBytes = GIB);
    bench.command(Action.START);
    bench.runUntil(ShardState.MOVED);
    bench.command(Action.FINISH);
    bench.runUntil(() -> bench.status().rowStore() == 1);
    bench.run(1000);

    assertThat(peak(bench, IntStream.range(0, 21).toArray())).isGreaterThan(Layouts.SHARDS * GIB);
    assertThat(peak(bench, 20)).isGreaterThan(3 * peak(bench, 0));
  }

  private static long peak(Bench bench, int... shards) {
    PlanApi.Plan plan = bench.controller.forecast(new PlanApi.Query(shards), bench.now);
    return plan.peaks().getFirst().peakBytes();
  }
}
