package feedshift.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterFile;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeployPlannerTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10, 15, 16, 17, 32, 64, 128, 500})
  void everySizeGivesAValidClusterThatUsesEveryMachine(int perDc) {
    ClusterConfig config = Plans.plan(Plans.hosts(perDc, perDc < 100 ? 4 : 1));
    ClusterFile.write(dir.resolve("cluster.json"), config);
    Layout layout = new Layout(config);
    Set<Integer> used = new TreeSet<>();
    for (Dc dc : Dc.values()) {
      assertThat(layout.nodes(dc, Role.GATEWAY).length).isGreaterThanOrEqualTo(2);
      Stream.of(Role.GATEWAY, Role.CONTROL)
          .flatMapToInt(role -> IntStream.of(layout.nodes(dc, role)))
          .forEach(used::add);
      IntStream.range(0, layout.partitions())
          .flatMap(p -> IntStream.of(layout.logReplicas(dc, p)))
          .forEach(used::add);
      IntStream.range(0, layout.shards())
          .flatMap(s -> IntStream.of(layout.rowNodes(dc, s)))
          .forEach(used::add);
      IntStream.range(0, layout.shards()).forEach(s -> used.add(layout.listNode(dc, s)));
      // A list node is stopped after the move, so nothing else may depend on it.
      IntStream.of(layout.nodes(dc, Role.LIST))
          .forEach(node -> assertThat(layout.node(node).roles()).containsExactly(Role.LIST));
    }
    assertThat(used).hasSize(2 * perDc);
    assertThat(config.listLatencyMicros() + config.rowLatencyMicros()).isZero();
  }

  @Test
  void leavesOverHalfOfALogMachineToThePageCache() {
    List<String> hosts = new ArrayList<>(List.of("logs east 4 log memory=100"));
    hosts.addAll(Plans.hosts(6, 2));
    assertThat(Plans.plan(hosts).nodes().getFirst().heapMb()).isEqualTo(45 * 1024);
  }

  @Test
  void keepsGivenRolesAndSizesHeapsByRole() {
    List<String> hosts =
        new ArrayList<>(List.of("# the big one", "big east 4 list memory=100 host=n0", ""));
    hosts.addAll(Plans.hosts(6, 2));
    List<ClusterConfig.Node> nodes = Plans.plan(hosts).nodes();
    assertThat(nodes.getFirst().roles()).containsExactly(Role.LIST);
    assertThat(nodes.getFirst().heapMb()).isEqualTo(80 * 1024);
    assertThat(nodes.get(1).roles()).contains(Role.ROW);
    assertThat(nodes.get(1).heapMb()).isEqualTo(8192 * 80 / 100);
    assertThat(nodes.get(1).port()).isEqualTo(nodes.getFirst().port() + 1);
  }

  @Test
  void secretsAreFresh() {
    assertThat(Plans.plan(Plans.hosts(4, 1)).secret())
        .isNotEqualTo(Plans.plan(Plans.hosts(4, 1)).secret());
  }

  @Test
  void namesTheBadLineOrTheMissingRole() {
    assertThatThrownBy(() -> Plans.plan(List.of("a east 1", "b east 1 cache")))
        .hasMessageStartingWith("hosts line 2: unknown role cache");
    assertThatThrownBy(() -> Plans.plan(List.of("a east many")))
        .hasMessageContaining("cores must be");
    assertThatThrownBy(() -> ClusterFile.write(dir.resolve("c"), Plans.plan(Plans.hosts(3, 4))))
        .hasMessageContaining("east has 2");
  }
}
