package feedshift.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BalancerTest {
  private static final int SHARDS = 48;
  private static final List<List<Integer>> ON_THREE = Collections.nCopies(SHARDS, List.of(0, 1, 2));

  private static List<List<Integer>> spread(
      List<List<Integer>> before, List<List<Integer>> others, int[] nodes, int teams) {
    return Balancer.spread(before, others, Teams.keeping(before, nodes, teams));
  }

  @Test
  void growingByWholeTeamsMovesOnlyToNewNodesAndKeepsOneRouteForEachMember() {
    List<List<Integer>> before = ON_THREE;
    for (int nodes = 6; nodes <= 24; nodes += 3) {
      List<List<Integer>> after = spread(before, List.of(), IntStream.range(0, nodes).toArray(), 3);
      assertThat(Set.copyOf(after)).hasSize(nodes / 3);
      for (int shard = 0; shard < SHARDS; shard++) {
        assertThat(after.get(shard))
            .isIn(before.get(shard), List.of(nodes - 3, nodes - 2, nodes - 1));
      }
      before = after;
    }
  }

  @Test
  void nodesWithContentGetSoManyFewerFeeds() {
    int[] nodes = IntStream.range(0, 6).toArray();
    List<List<Integer>> content = ON_THREE.subList(0, 8);
    List<List<Integer>> feeds = spread(ON_THREE, content, nodes, 3);
    assertThat(Collections.frequency(feeds, List.of(0, 1, 2))).isEqualTo(20);
    assertThat(Collections.frequency(feeds, List.of(3, 4, 5))).isEqualTo(28);
    assertThat(spread(feeds, content, nodes, 3)).isEqualTo(feeds);
  }

  @Property(tries = 200)
  void anyChangesLeaveEachShardOnDistinctNodesAndEachTeamEven(@ForAll long seed) {
    Random random = new Random(seed);
    List<List<Integer>> placement = ON_THREE;
    for (int change = 0; change < 5; change++) {
      int[] nodes = random.ints(0, 16).distinct().limit(3 + random.nextInt(10)).sorted().toArray();
      placement = spread(placement, List.of(), nodes, 3);

      assertThat(placement)
          .allSatisfy(copies -> assertThat(copies).hasSize(3).doesNotHaveDuplicates());
      assertThat(
              placement.stream()
                  .flatMap(List::stream)
                  .distinct()
                  .sorted()
                  .mapToInt(node -> node)
                  .toArray())
          .isEqualTo(nodes);
      for (int copy : new int[] {0, 1, 2}) {
        Collection<Long> shares =
            placement.stream()
                .collect(Collectors.groupingBy(copies -> copies.get(copy), Collectors.counting()))
                .values();
        assertThat(Collections.max(shares) - Collections.min(shares)).isLessThanOrEqualTo(1);
      }
      assertThat(spread(placement, List.of(), nodes, 3)).isEqualTo(placement);
    }
  }
}
