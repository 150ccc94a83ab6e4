package feedshift.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.placement.ListPairs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LayoutTest {
  @Test
  void replicasAreDistinctNodesOfTheRightDataCenterAndEveryNodeIsUsed() {
    for (int perRole = 3; perRole <= 20; perRole++) {
      Layout layout = layout(perRole, 8, 64);
      for (Dc dc : Dc.values()) {
        assertPlaced(
            layout.nodes(dc, Role.LOG), 8, 3, partition -> layout.logReplicas(dc, partition));
        assertPlaced(layout.nodes(dc, Role.ROW), 64, 3, shard -> layout.rowNodes(dc, shard));
        assertPlaced(
            layout.nodes(dc, Role.LIST), 64, 1, shard -> new int[] {layout.listNode(dc, shard)});
      }
    }
  }

  @Test
  void aRowNodeBelongsToOneCopy() {
    Layout layout = layout(8, 4, 64);
    Map<Integer, Integer> copyOfNode = new HashMap<>();
    for (int shard = 0; shard < 64; shard++) {
      int[] nodes = layout.rowNodes(Dc.EAST, shard);
      for (int copy = 0; copy < nodes.length; copy++) {
        assertThat(copyOfNode.put(nodes[copy], copy)).isIn(null, copy);
      }
    }
  }

  @Test
  void consecutiveSubjectsSpreadEvenly() {
    int[] counts = new int[12];
    IntStream.range(0, 120_000).forEach(subject -> counts[Layout.bucket(subject, 12)]++);
    assertThat(IntStream.of(counts)).allMatch(count -> count > 9_500 && count < 10_500);
  }

  @Test
  void placementNeverChangesBetweenReleases() {
    assertThat(Layout.bucket(0, 1 << 16)).isEqualTo(0xe220);
  }

  private static void assertPlaced(
      int[] nodes, int groups, int replicas, IntFunction<int[]> placement) {
    Set<Integer> used = new HashSet<>();
    for (int group = 0; group < groups; group++) {
      assertThat(placement.apply(group)).hasSize(replicas).doesNotHaveDuplicates();
      IntStream.of(placement.apply(group)).forEach(used::add);
    }
    assertThat(used).containsExactlyInAnyOrderElementsOf(IntStream.of(nodes).boxed().toList());
  }

  @Test
  void aNodeWithContentGetsFewerFeedsUnlessTheFileIsOfFormat1() {
    assertThat(listNodesByShard(1)).containsExactly(0, 1, 0, 1, 0, 1, 0, 0);
    assertThat(listNodesByShard(2)).containsExactly(1, 1, 0, 1, 0, 1, 0, 0);
  }

  @Test
  void eachListNodeIsOfferedTheSparesOfOneOtherAndNoneWithoutTheSetting() {
    for (int count = 1; count <= 9; count++) {
      Layout plain = layout(count, 1, 18);
      Layout paired = new Layout(plain.config().withListCopies(2));
      Map<Integer, Integer> partners = new HashMap<>();
      for (int shard = 0; shard < 18; shard++) {
        assertThat(ListPairs.spareNode(plain, Dc.WEST, shard)).isEqualTo(ListPairs.NOBODY);
        int own = paired.listNode(Dc.WEST, shard);
        int spare = ListPairs.spareNode(paired, Dc.WEST, shard);
        assertThat(own).isEqualTo(plain.listNode(Dc.WEST, shard)).isNotEqualTo(spare);
        assertThat(partners.computeIfAbsent(own, _ -> spare)).isEqualTo(spare);
      }
      assertThat(partners.values())
          .containsExactlyInAnyOrderElementsOf(
              count == 1 ? List.of(ListPairs.NOBODY) : partners.keySet());
    }
  }

  private static int[] listNodesByShard(int format) {
    ClusterConfig.Node both = ClusterConfig.Node.unplaced("a", Dc.EAST, List.of(Role.LIST), 1, 1);
    List<ClusterConfig.Node> nodes = List.of(both, both.holding(Sharding.Kind.FEEDS));
    Layout layout =
        new Layout(
            new ClusterConfig(format, "", "", "", 1, new Sharding(8, 2), 3, 20, 0, 0, nodes));
    return IntStream.range(0, 8).map(shard -> layout.listNode(Dc.EAST, shard)).toArray();
  }

  private static Layout layout(int perRole, int partitions, int shards) {
    List<ClusterConfig.Node> nodes = new ArrayList<>();
    for (int i = 0; i < perRole; i++) {
      for (Dc dc : Dc.values()) {
        for (Role role : Role.values()) {
          nodes.add(
              new ClusterConfig.Node(
                  dc + "-" + role + i,
                  dc,
                  List.of(role),
                  "localhost",
                  0,
                  0,
                  null,
                  "data",
                  1,
                  64,
                  0));
        }
      }
    }
    return new Layout(
        new ClusterConfig(1, "app", "admin", "secret", partitions, shards, 3, 20, 0, 0, nodes));
  }
}
