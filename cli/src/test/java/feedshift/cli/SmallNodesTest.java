package feedshift.cli;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.ClusterConfig.Node;
import feedshift.core.Dc;
import feedshift.core.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class SmallNodesTest {
  @Test
  void theSmallestListNodeHasAHeapThatHoldsTheLogsChunks() {
    Node node = Node.unplaced("list", Dc.EAST, List.of(Role.LIST), 1, 64);

    assertThat(JavaOptions.of(node)).contains("-Xmx64m");
  }
}
