package feedshift.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.cluster.NodeChanges;
import feedshift.cli.sizing.Plans;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacementGuardTest {
  private final ClusterConfig config = Plans.plan(Plans.hosts(8, 1));
  private final Layout layout = new Layout(config);

  @Test
  void aGroupsSecondMemberWaitsUntilTheFirstHasJoined() {
    for (int[] group :
        List.of(layout.nodes(Dc.EAST, Role.CONTROL), layout.logReplicas(Dc.WEST, 0))) {
      assertThat(awaited(group[0], group[1], false)).containsExactly(layout.nameOf(group[0]));
      assertThat(awaited(group[0], group[1], true)).isEmpty();
    }
  }

  @Test
  void theSameNodeAndThoseOfOtherGroupsWaitForNothing() {
    int control = layout.nodes(Dc.EAST, Role.CONTROL)[0];
    assertThat(awaited(control, control, false)).isEmpty();
    assertThat(awaited(control, layout.nodes(Dc.WEST, Role.CONTROL)[0], false)).isEmpty();
  }

  private List<String> awaited(int first, int second, boolean hasJoined) {
    Layout after = new Layout(NodeChanges.move(config, layout.nameOf(first), "10.9.9.9"));
    return ReplacementGuard.awaitedBy(after, after.node(second), _ -> hasJoined);
  }
}
