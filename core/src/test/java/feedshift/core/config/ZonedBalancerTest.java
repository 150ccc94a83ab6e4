package feedshift.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonedBalancerTest {
  private static final int SHARDS = 60;
  private static final List<List<Integer>> NOWHERE = Collections.nCopies(SHARDS, List.of());

  private static List<List<Integer>> spread(
      List<List<Integer>> before, int[] nodes, Function<Integer, Integer> zoneOf, int copies) {
    return Balancer.spread(before, List.of(), Teams.byZone(nodes, zoneOf, copies));
  }

  private static Map<Integer, Long> counts(List<Integer> items, Function<Integer, Integer> key) {
    return items.stream().collect(Collectors.groupingBy(key, Collectors.counting()));
  }

  private static Map<Integer, Long> loads(List<List<Integer>> placement) {
    return counts(placement.stream().flatMap(List::stream).toList(), node -> node);
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 4", "4, 3", "5, 3", "6, 1", "6, 2"})
  void evenZonesGiveEveryNodeAsMuchAndPagesFewRoutes(int zones, int each) {
    int[] nodes = IntStream.range(0, zones * each).toArray();
    List<List<Integer>> placement = spread(NOWHERE, nodes, node -> node / each, 3);
    assertThat(loads(placement).values()).containsOnly(3L * SHARDS / nodes.length);
    assertThat(Set.copyOf(placement)).hasSize(nodes.length / 3);
  }

  @Test
  void aNodeMoreInEachZoneTakesShardsAndNothingElseMoves() {
    List<List<Integer>> before = spread(NOWHERE, new int[] {0, 1, 2}, node -> node % 3, 3);
    for (int count = 6; count <= 18; count += 3) {
      List<List<Integer>> after =
          spread(before, IntStream.range(0, count).toArray(), node -> node % 3, 3);
      for (int shard = 0; shard < SHARDS; shard++) {
        assertThat(after.get(shard))
            .isIn(before.get(shard), List.of(count - 3, count - 2, count - 1));
      }
      before = after;
    }
  }

  @Test
  void copiesThatAreInDifferentZonesByChanceStayOnTheirNodes() {
    int[] nodes = IntStream.range(0, 6).toArray();
    List<List<Integer>> before =
        Balancer.spread(NOWHERE, List.of(), Teams.keeping(NOWHERE, nodes, 3));
    List<List<Integer>> after = spread(before, nodes, List.of(0, 1, 2, 1, 2, 0)::get, 3);
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(after.get(shard)).containsExactlyInAnyOrderElementsOf(before.get(shard));
    }
  }

  @Property(tries = 1500, seed = "63")
  void anyChangesLeaveTwoCopiesOutsideEachZone(@ForAll long seed) {
    Random random = new Random(seed);
    int zones = random.nextInt(3, 7);
    int skew = random.nextInt(3);
    List<Integer> zoneOf =
        IntStream.range(0, 24)
            .mapToObj(node -> node < 3 ? node : Math.max(0, random.nextInt(-skew * zones, zones)))
            .toList();
    int shards = random.nextInt(1, 50);
    int[] unaware = IntStream.range(0, random.nextInt(3, 24)).toArray();
    List<List<Integer>> placement = Collections.nCopies(shards, List.of());
    placement = Balancer.spread(placement, List.of(), Teams.keeping(placement, unaware, 3));
    for (int change = 0; change < 5; change++) {
      int[] nodes =
          IntStream.range(0, 24).filter(node -> node < 3 || random.nextBoolean()).toArray();
      int copies = Math.min(nodes.length, random.nextBoolean() ? 3 : random.nextInt(3, 9));
      placement = spread(placement, nodes, zoneOf::get, copies);

      for (List<Integer> holders : placement) {
        assertThat(holders).hasSize(copies).doesNotHaveDuplicates();
        assertThat(nodes).contains(holders.stream().mapToInt(node -> node).toArray());
        assertThat(counts(holders, zoneOf::get).values()).allMatch(lost -> copies - lost >= 2);
      }
      assertThat(spread(placement, nodes, zoneOf::get, copies)).isEqualTo(placement);
      int smallest =
          Teams.byZone(nodes, zoneOf::get, copies).members().stream()
              .mapToInt(List::size)
              .min()
              .orElseThrow();
      assertThat(Collections.max(loads(placement).values()))
          .as("the fullest node")
          .isLessThanOrEqualTo(Math.ceilDiv(shards, smallest) + 1);
    }
  }
}
