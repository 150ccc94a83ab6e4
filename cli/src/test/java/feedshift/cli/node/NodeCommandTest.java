package feedshift.cli.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.cli.cluster.NodeChanges;
import feedshift.cli.sizing.Plans;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeCommandTest {
  private static final String ALL = " east 1 log,control,row,gateway";

  private final ClusterConfig config =
      Plans.plan(List.of("first east 1 log", "e1" + ALL, "e2" + ALL, "e3" + ALL, "l1 east 1 list"));

  @Test
  void noNewClusterStartsThatWouldWaitForARetiredLogNode() {
    assertThatThrownBy(() -> NodeCommand.requireFounders(drained("first"), Dc.EAST))
        .hasMessageContainingAll("ones: first.", "feedshift deploy");
  }

  @Test
  void aDrainedLogNodeThatStillRunsIsNoObstacle() {
    assertThatCode(() -> NodeCommand.requireFounders(drained("e1"), Dc.EAST))
        .doesNotThrowAnyException();
  }

  private ClusterConfig drained(String name) {
    return NodeChanges.setDrained(config, List.of(name), Role.LOG, true);
  }
}
