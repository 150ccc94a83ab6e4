package feedshift.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.admin.Inventory.Entry;
import feedshift.cli.cluster.Probe.Health;
import feedshift.cli.sizing.Plans;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AwaitedNodesTest {
  private final ClusterConfig config = Plans.plan(Plans.hosts(8, 1));
  private final Layout layout = new Layout(config);
  private final int[] control = layout.nodes(Dc.EAST, Role.CONTROL);

  @Test
  void theSilentMemberOfAWaitingGroupIsNamedOnce() {
    assertThat(advice(Health.READY, Health.WAITING, Health.SILENT))
        .singleElement()
        .asString()
        .contains("feedshift nodes replace " + layout.node(control[2]).name());
  }

  @Test
  void aGroupThatGoesOnGetsNoAdvice() {
    assertThat(advice(Health.READY, Health.READY, Health.SILENT)).isEmpty();
    assertThat(advice(Health.READY, Health.WAITING, Health.WAITING)).isEmpty();
  }

  private List<String> advice(Health... health) {
    List<Entry> entries =
        IntStream.range(0, health.length)
            .mapToObj(i ->
                new Entry(layout.node(control[i]), health[i], 0, false, NodeCopies.UNKNOWN, "", ""))
            .toList();
    return AwaitedNodes.advice(new Layout(config), Dc.EAST, entries);
  }
}
