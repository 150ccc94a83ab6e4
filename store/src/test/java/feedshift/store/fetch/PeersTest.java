package feedshift.store.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeersTest {
  @Test
  void theRowNodesOfAThousandMachinesScanTheLogOnceForEachKindOfShard() {
    List<ClusterConfig.Node> nodes = new ArrayList<>();
    for (Sharding.Kind kind : Sharding.Kind.values()) {
      for (int i = 0; i < 72; i++) {
        String name = kind + "-" + i;
        nodes.add(
            new ClusterConfig.Node(
                    name, Dc.EAST, List.of(Role.ROW), name, 1, 0, null, name, 1, 64, 0)
                .holding(kind));
      }
    }
    Layout layout =
        new Layout(
            new ClusterConfig(
                ClusterConfig.FORMAT,
                "app",
                "admin",
                "secret",
                24,
                new Sharding(76, 10),
                3,
                400,
                0,
                0,
                nodes));
    assertThat(
            IntStream.range(0, nodes.size())
                .mapToObj(node -> Arrays.toString(new Peers(layout, node).circle(748_000_000)))
                .distinct())
        .hasSize(2);
  }
}
